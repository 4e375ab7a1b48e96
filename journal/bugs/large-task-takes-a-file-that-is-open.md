# A large task replaced files that it never touched

**Found by** an independent test of tasks.

**How it showed.** A program had a file open for reading and writing, and had not written yet. A task added 10,100 other names there. The program's `close` then gave `ESTALE`.

**Cause.** Such a task replaces its directory with a changed clone, and all that is in a clone has new ids.

**Fix.** The clone takes the directory's id, from which those beneath derive. It has a record of its source and version, and the committer refuses it if that source has changed since. Otherwise an id that had left could come back.
So the clone is now made beside the directory, and not in it. The change is logged as any copy with an identity is.

**What lost.** [Two other designs](../workspaces.md#a-large-task-and-an-idle-descriptor). With the clone inside the directory, the committer would have had to compare all other entries.
A move in place of the last copy would have dropped the locks there, and made `rm -r` ask about an arrival.

**Test.** `workspace.TestALargeTaskLeavesWhatItHasNotTouched` and `TestADraftCannotBringBackAnID`.

**Cost.** The directory above shows as being written while the task publishes. What the task has moved or rewritten still gets a new id. For `/`, only the client checks that nothing has changed.

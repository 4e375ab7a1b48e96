# A descriptor read and changed another user's file that had been put over its own

**How it showed.** With `--allow-other`, a user had a file open to append. Another client put a file of another user, with mode 600, over it.
The first user's next save went into that file, and the descriptor then read all of it. `fchmod` on the old descriptor changed the new file's mode,
and opening `/proc/self/fd/N` joined the new file's writers.

**Cause.** A file that is put over a file keeps its id, and descriptors go by id. The kernel had checked the permissions of the old file only.
The test against this had been dropped when the mount was rewritten, on the wrong argument that a put is like a `chmod`.

**Fix.** One rule, `api.Opened.Follows`: a descriptor reaches a successor only if its opener could open it. Saves and changes of attributes carry their openers,
and the committer checks them, since a look before the save would race. A save that is shut out goes to the trash, and its `close` gives `ESTALE`.

**Test.** `mount.TestAnOpenFileReachesOnlyASuccessorThatItsOpenerMayOpen` and `mount.TestNoOtherWayLeadsFromAnOpenFileToAPrivateSuccessor`.

**Cost.** About 40 bytes in a save, with `--allow-other` only.

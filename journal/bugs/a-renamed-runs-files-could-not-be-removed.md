# A renamed run's files could not be removed by their new paths

**Symptom.** A program removed a file. Another client then renamed a directory, and the program's `unlink` of an older file in that, by its new path, gave `EBUSY`, again and again.
b2cf8374 allowed it. The twins found it with seed 5009, but only when two removals ran on one thread.

**Cause.** A delete whose listing is not known must not take the files of a directory that has been swapped in under it. The test for a swap was only that a directory above had been renamed since the thread's first removal.

**Fix.** It is a swap only if the path led to something then. That costs one request, and only after such a rename.

An independent test then found a second way to the same refusal, for a process that has listed the run, its parent and a subdirectory. That is [still open](../../docs/known-issues.md).
The guard takes the file back to the path at which it was listed, and the parent's listing then sees a moved entry there, as after a swap. To compare ids would end that.
But it would also let a running `rm -r` go on in a run that somebody has renamed to save it, and has looked at on that mount, where it is now refused. So we left it.

**Test.** The stories "a run's new name" and "a swap, with no listing" of `TestProgramsRemoveTheArrivalsThatTheyMeanTo`.

# A task's process passed for a stranger

**Found by** reading the code, in the search for [a chance failure](a-reaped-writer-passed-for-alive.md).

**How it showed.** No look would ever see the files of such a process, so its kill would leave them whole.

**Cause.** The census remembers which processes are not the task's, and does not read them again. It went wrong in two ways.

- It knew them by id alone, and an id can be reused between two counts. Those for a user's `mv` may be hours apart.
- Linux gives the parent 0 for a process that is being reaped: a loop that read 5,157 ending processes saw that of 172. Its children, if they had been read just before, so seemed to descend from the kernel.

A process was also missing from one count if its parent ended between the two readings.

**Fix.** A stranger is known by the inode of its directory in `/proc` too, which the listing gives for free. Its start time would take the very read that is to be saved.
A process that is being reaped counts as gone. One whose parent was not found is read again.

**Test.** `workspace.TestAChildThatHasAStrangersIdIsFound` and `TestAProcessThatIsBeingReapedIsNoChildOfTheKernel`. The second reading has none.

**Cost.** None.

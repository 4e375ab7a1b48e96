# A file that has lost its name can have two sets of locks on one mount

**Open.**

**How it showed.** In random calls beside moves, in 5 of 132 stories. A program opens `/f` to read, another client moves it to `/g`, and a second program on the first mount opens `/g`.
The file is then removed. Both programs are granted an exclusive `flock`. [locks.md](../../docs/locks.md) says that such a file is locked on its mount.

**Cause.** The servers keep no new locks for a file that has no name, so the mount does, by inode number. A node that only readers hold keeps its number, and the lookup after the move makes another.
While the file has a name the servers decide, and the locks hold.

**Fix.** None has been built. The mount would have to record where and in which version each node's file lost its name, find that out for every other node that has a lock, and join the owners of those that agree.
No write that a name could reach is at stake, and a program that locks a file which others may remove has to check afterwards that the name still leads to it.

**Test.** `mount.TestTheLocksOfAMovedFileExcludeEachOtherOnceItIsRemoved`, which is marked as expected to fail.

# A task cut off git's maintenance

**Found by** an independent test of 2802e2b1, as a lab would use it.

**How it showed.** A stale `maintenance.lock` was published, and stayed.

**Cause.** Git detaches its maintenance. A daemon was waited for only while it had a file open, so the view was frozen between two of its files.

**Fix.** A daemon whose working directory is in the task's is also waited for while it is busy, for up to 30 s.

**Test.** `workspace.TestADaemonThatIsAtWorkLeavesNoLockBehind`.

# A lost lock dropped another program's mapped pages

**Found by** an independent test of mounts under faults.

**How it showed.** A mount was paused for 12 s while some program held a lock. Another job's output had zeros, and passed for whole.

**Cause.** The mount had the kernel write its pages back while it still refused all writes. The file stayed clean, and was finished.

**Fix.** No lock or quota refuses a write-back. The file is set aside with its pages, and those that come later are kept too.

**Test.** `TestALostLockSetsTheMappedPagesOfOtherFilesAside`.

**Cost.** None.

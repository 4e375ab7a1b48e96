# The restore of a directory let a second client take a lock in it

**How it showed.** After a directory was restored, another client got the exclusive lock on a file in it, while the first holder was not fenced and wrote on.

**Cause.** Only a file that was put over a file kept its locks. Replacing a directory cut loose all that were beneath it.

**Fix.** A copy over a directory keeps each lock whose path still leads to a file (`claims.KeepLocksOfFiles`). `coppice discard` is such a copy too.

**Test.** `commit.TestALockOutlastsTheRestoreOfItsDirectory` and `TestARestoreOfADirectoryKeepsTheLocksOfJustThoseFilesThatItHas`.

**Cost.** Such a restore reads the directories that lead to each locked file. With no lock beneath it, it costs what it did.

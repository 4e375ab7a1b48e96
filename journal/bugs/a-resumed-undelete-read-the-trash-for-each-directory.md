# A resumed undelete read the trash for each directory

**Found by** an independent test of 2802e2b1, of large trees.

**How it showed.** A restore of 12,000 files in 6,000 directories was cut short and run again, beside a million later items. In 90 s it brought back 1,503 files, for 377 s of the servers' processors.

**Cause.** Each directory was newer than its items, so the check of privacy searched the later trash for its forerunner.

**Fix.** The trash's directories are listed once. Only an item that was at or above a directory is then looked into, by its id.
That alone left 82 s of processor for the rest of the run, since each directory was also looked up in the version that had brought it back.
Now the events of each such version are read once, and 11,160 files come back in 6 s, for 11 s of processor.

**Test.** `TestAResumedRestoreDoesNotReadTheTrashForEachDirectory`.

**Cost.** An id in memory for each directory in the trash beneath the path.

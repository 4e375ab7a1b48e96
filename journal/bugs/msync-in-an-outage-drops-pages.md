# A second `msync` in an outage dropped its pages

**Found by** an independent test of mounts under faults.

**How it showed.** With `--timeout`, two calls of `msync` gave `ETIMEDOUT`. Later ones succeeded, and the whole file had zeros for the second one's pages. A full spool did the same.

**Cause.** A handle refuses writes while a save is in doubt, since all tries under one number must have the same edits. The kernel keeps no copy of a page whose write-back fails.

**Fix.** `Handle.Hold` takes such pages with no request, into a layer above the save in doubt. A kept file has both layers, and is sent as two saves. If the spool itself refuses a page, the file is set aside and stays unfinished. Making the write-back wait was dropped, since nothing could end that wait; so was sending all under a new number, which can apply an edit twice.

**Test.** `TestPagesThatAreWrittenBackInAnOutageAreSavedAfterIt`, `TestAFileWhosePagesTheSpoolHasRefusedIsNeverFinished`.

**Cost.** Before it sends such a kept file, a mount reads the ranges beneath the held pages twice, to see that nobody has changed them.

# A failed open left an untouched file unfinished

**Found by** an independent check of recorded calls.

**How it showed.** In an outage, an open with `O_TRUNC` gave `ETIMEDOUT`, and was never applied. The file kept every byte, but was unfinished for good.
So was a rerun's file, once the first job's close had been refused, as after a lost lock.

**Cause.** The mount made its writer a dead one, by a save that added the writer if the file did not have it.

**Fix.** That save is refused unless the file has the writer.

**Tests.** `mount.TestAnOpenWhoseTruncationIsLostLeavesItsFileWhole` and `TestAWriterWhoseCloseIsRefusedLeavesItsRerunsFileWhole`.

# `Writer.CopyRange` committed after its lock was released

**Found by** a search for the mistake that large puts had.

**How it showed.** A lock was released while a `CopyRange` under it was reading its source. The release did not wait, and the copy landed under the next holder.

**Cause.** Only each of its saves counted as a write on its way, and not the time before and between them.

**Fix.** The whole call counts. A release waits that much longer.

**Test.** `clustertest.TestAReleaseWaitsForACopyRangeThatIsStillReading`.

# Pins ran out while a full tail refused their renewals

**Found by** a reading of the code.

**How it showed.** Ten minutes in which checkpoints failed, and every write was refused, counted as no downtime. So they counted against each pin and upload.

**Cause.** Downtime was time in which writes wait. A full tail refuses them at once, so the committer seemed idle.

**Fix.** All the time in which the tail has no room for ordinary writes is downtime.
At first that was committed every few seconds, which took the tail beyond its bound. It now waits for the commit that announces a checkpoint.

**Test.** `commit.TestAFullTailCountsAsDowntime`.

**Cost.** None.

# The benchmark took a failed close for a write that never happened

**How it showed.** On [separate machines](../separate-machines.md), just after a worker had been cut off for 14 s, `bench lab --via mount` reported seven files as
"listed at version 7471, though no write of it took effect". Pausing its mounts for 9 s, five times, gave one more on a single machine.

**Cause.** In that case the `close` had given `ESTALE`, rightly: an analyst had deleted the run. The benchmark booked the whole create as refused. But the `open` had committed,
so a version or a clone from before the delete had the file, unfinished. Without a fault, a file is not open for long enough to meet both.

**Fix.** Such a file may be listed, but only as unfinished. One whose `open` failed still may not be listed at all.

**Test.** `workload.TestWhatAListingMayShowOfACreateThatFailed`.

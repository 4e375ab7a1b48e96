# Failovers 5 s apart kept a dead mount's lock

**Found by** an independent test of 2802e2b1, of the core.

**How it showed.** A killed mount still had its lock after 54 s, while other writes had no gaps. `trash list` exited 7 meanwhile.

**Cause.** The [earlier fix](failovers-keep-a-dead-holders-lock.md) gave every holder 4 s in each epoch, and counted its silence only after that.

**Fix.** A silence counts from the start of each epoch, and is noted every second. One that spans a failover gets the 4 s once, so it ends the lease after 12.5 s of epochs in all. Questions to the mount end with its lease.
Such early notes also meet live holders that have yet to renew, so a waiter is passed over by the length of its silence, and no longer for any note.

**Not chosen.** Letting a new committer skip its questions to a mount whose row shows 4 s of silence. A note can be committed after a write that it did not know of, and a reader would then miss a closed file. So under repeated failovers a question may wait for the lease's end, and not just 4 s.

**Cost.** After a failover, up to two more changes of a row for each holder that takes over a second to renew.

**Test.** `TestADeadHolderLosesItsLockThroughRepeatedFailovers`, with epochs of 1.5 to 10 s.

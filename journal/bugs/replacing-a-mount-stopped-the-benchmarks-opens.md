# Replacing a killed mount stopped every open of the benchmark

**How it showed.** By reading, in the search for stalls that come 10 s or more after a failover, which is when the killed server is started again.

**Cause.** A child closes the files that it has inherited, and on a mount each close waits for a save. So workers held Go's `ForkLock` from an open until just before its close, and with `--allow-other` that includes a commit.
A fork waits for all who hold the lock, and meanwhile nobody gets it. So each replaced mount, or restarted server, stopped all creates and reads of files on that load machine for as long as the slowest open took, and that was charged to the cluster.
Nothing could be started while a real mount was frozen, either, so a replacement came up to 10 s late. Ghosts fork nothing, and were not affected.

**Fix.** Every process that a fault may start is forked before the load, as a shell that waits for a line and then becomes it. The lock is gone, and a mount is now replaced while others are frozen.

**Test.** `TestAProcessThatWasForkedAheadStartsWithoutAFork` in `internal/lab/cluster`, and `TestBenchThroughMountsThatFail`.

# A file that was open across a recovery passed for whole, without its middle

**Found by** an independent test of the operator's tools.

**How it showed.** A job synced A and B, `recover` undid B, and the job wrote C and closed. Every call succeeded, and the whole file was A, zeros and C.

**Cause.** The committer saw that the save's base was undone, and only took that to mean that the writer had seen nothing.

**Fix.** Every save, a finish too, names the version of its writer's last edits. If that is undone, the file gets a dead writer, and the mount fails each `fsync` and `close` from that save on. So it does for edits of an undone version that was longer than the file is now.
The base alone would not do: it stays behind while the file has changes that the writer has not seen.

**Cost.** Two numbers in each save. If the job only closes the file, the close succeeds and the file stays unfinished.

**Test.** `mount.TestNothingOnAMountGoesOnFromBytesThatARecoveryHasUndone`, `recovery.TestASaveThatGoesOnFromUndoneBytesLeavesItsFileUnfinished`, and `clustertest.TestEverySaveSaysWhichSaveItGoesOnFrom`.

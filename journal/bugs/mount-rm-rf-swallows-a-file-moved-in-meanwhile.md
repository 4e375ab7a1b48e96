# `rm -r` on a mount took a file that was moved in meanwhile

**Found by** an independent test of what keeps and deletes data.

**How it showed.** Another client moved a result into a subdirectory that `rm -r` had not reached. Both exited 0, and the file was only in the trash.

**Cause.** An unlink had no guard, and the only test of an arrival was in the client.

**Fix.** The mount sends the version at which the walk began, and the committer refuses what has been moved there since. The program gets `EBUSY`. [arrivals.md](../arrivals.md) has the options that lost, and the limits.

**Test.** `mount.TestADeleteThatIsUnderWayLeavesWhatIsMovedIn` and its neighbours, the script `arrival_during_a_walk`, and the load `sweeps` of the outside check. `TestRemoveAllRacingAMoveLosesNothing` now takes `EBUSY` for a refusal too.

**Cost.** Two small reads of `/proc` for each listing and removal, and about 15 MiB at most with ordinary paths. To remove by name what has just arrived in a listed directory takes one more read.

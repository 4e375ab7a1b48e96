# A kept segment passed for a leaked commit

**Found by** CI: `TestReplicatedSchedules` failed with the seed 60.

**How it showed.** "Collecting garbage did not end", with one commit's key still there. That seed failed in 8 of 2,835 replays.

**Cause.** The check asked the store for all objects that start with the leaked key. A segment's key is that of its last commit and a suffix, and it stays while any of its commits is kept.

**Fix.** `world.isGone` leaves segments out. A segment that has leaked is named by `fsck` under its own key, and is still awaited.

**Test.** The same seed passed 3,752 replays of 3,752.

**Cost.** None.

# A rename within a directory that had arrived dropped the guard

**Found by** an independent test of the rule for [arrivals](../arrivals.md).

**How it showed.** After `mv job run/z/; mv run/z/job/out.part run/z/job/out`, a loop took `out`.

**Cause.** A directory was not held to have brought what was attached in it later, and the rename itself no longer counted.

**Fix.** Only what was made or cloned in it later is exempt.

**Test.** A case in `mount.TestADeleteThatIsUnderWayLeavesWhatIsMovedIn`.

**Cost.** None.

# A second listing of the top ended a loop's guard

**Found by** an independent test of the rule for [arrivals](../arrivals.md).

**How it showed.** A loop that printed `ls run | wc -l` as progress swallowed an arrival.

**Cause.** A sweep belonged to one listing, and the newest counted.

**Fix.** A job's new listing resumes its sweep, for the subdirectories that were there when that began. Those that it has reached stay so, or a consumer that lists its queues in each round would be refused.

**Test.** Cases in `mount.TestADeleteThatIsUnderWayLeavesWhatIsMovedIn` and `s3api.TestADeleteTakesNoArrivalThatItDoesNotKnowOf`.

**Cost.** A master that polls its tasks, and removes one at least every minute, is one sweep.

# A loop that had a child list for it swallowed an arrival

**Found by** an independent test of the rule for [arrivals](../arrivals.md).

**How it showed.** `for d in $(ls); do rm $d/*; done` took a result. So did a loop over S3 prefixes without their slashes.

**Cause.** A process went by the listings of its parents and of earlier commands, but not by its children's. Such a prefix was not found in the listing above.

**Fix.** Both now count.

**Test.** Cases in `mount.TestADeleteThatIsUnderWayLeavesWhatIsMovedIn` and `s3api.TestADeleteTakesNoArrivalThatItDoesNotKnowOf`.

**Cost.** A listing of such a prefix takes one more request.

# A consumer that pruned its queue, or took one job at a time, was refused

**Found by** an independent test of the rule for [arrivals](../arrivals.md).

**How it showed.** It got `EBUSY` or 409 for a job that it had found by listing again.

**Cause.** Any `ENOTEMPTY` after a removal counted as a refusal. Only a listing that was read to its end could be repeated.

**Fix.** `ENOTEMPTY` counts only if the process has removed as many names as it was shown. A partial listing can be repeated.

**Test.** "a queue that is pruned" in `mount.TestProgramsRemoveTheArrivalsThatTheyMeanTo`, and "one job at a time" in `s3api.TestADeleteTakesNoArrivalThatItDoesNotKnowOf`.

**Cost.** None.

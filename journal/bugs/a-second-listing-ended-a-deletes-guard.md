# A second listing ended a delete's guard

**Found by** an independent test of 2802e2b1, of deletes and the clients.

**How it showed.** `while names := os.listdir(run): unlink each` took a result that was moved in during its first pass. Nobody had read it.

**Cause.** Whoever listed a directory again after removing from it counted as a queue's consumer.

**Fix.** That holds only if all that the delete has taken had been moved into that one directory. [A delete is a run of removals](../a-delete-is-a-run-of-removals.md) has the rule and its price.

**Test.** "a delete that lists again" and "files that were only renamed" in `sweep.TestStories`; "a second listing" in `s3api.TestADeleteTakesNoArrivalThatItDoesNotKnowOf`.

# A second endpoint did not see that a delete had begun

**Found by** an independent test of 2802e2b1, of deletes and the clients.

**How it showed.** Behind nginx's round robin, a loop of `aws s3 rm --recursive` took a file that had been moved in meanwhile in 12 races of 30, `rclone delete` in 8, and `rclone sync` in 3.

**Cause.** Sweeps and refusals were each endpoint's own. One that had seen only the last listing sent no guard at all.

**Fix.** The committer keeps each client's sweep in the catalog, with its refusals and reads. [A delete is a run of removals](../a-delete-is-a-run-of-removals.md#every-endpoint-sees-the-run) has the options and the cost.

**Test.** The stories "at a second" in `s3api.TestADeleteTakesNoArrivalThatItDoesNotKnowOf`, and `commit.TestASweepLastsUntilAMinutesPause`.

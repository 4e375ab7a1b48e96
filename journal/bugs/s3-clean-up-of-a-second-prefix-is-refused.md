# Through S3, the clean-up of a second prefix was refused

**Found by** an independent test of the guard against [arrivals](../arrivals.md).

**How it showed.** A key that a mount had saved by a rename stayed, with `OperationAborted` inside a 200.

**Cause.** As in [the same bug of the mount](clean-up-of-a-second-directory-is-refused.md). The endpoint had its own copy of the rule.

**Fix.** Both use package `sweep`.

**Test.** "a save in a second task" in `s3api.TestADeleteTakesNoArrivalThatItDoesNotKnowOf`.

**Cost.** As on a mount.

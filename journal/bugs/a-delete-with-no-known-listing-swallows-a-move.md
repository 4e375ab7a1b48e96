# A delete through a second endpoint, or by a renamed rm, swallowed a move

**How it showed.** A client listed through one S3 endpoint and deleted through another, and a result that was moved in between was only in the trash.
So it was with `gnurm -r a z` on a mount. And a program that had read a swung link got `EBUSY` for its unlink.

**Cause.** The guard failed open, knew `rm` by its name, and did not count `readlink` as a read.

**Fix.** See [a guard that fails closed](../a-guard-that-fails-closed.md).

**Test.** `sweep.TestStories`, `s3api.TestADeleteTakesNoArrivalThatItDoesNotKnowOf` and `mount.TestProgramsRemoveTheArrivalsThatTheyMeanTo`.

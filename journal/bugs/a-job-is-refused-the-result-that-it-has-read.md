# A job was refused a result that it had read

**Found by** an independent test of the rule for [arrivals](../arrivals.md).

**How it showed.** One worker of a pool read a result, and another could not remove it. Through S3, one key of a directory did not count for the rest.

**Cause.** What other processes learnt after a worker's first listing ever was taken for a race. The endpoint noted only the key.

**Fix.** The race begins with the worker's present delete. The endpoint notes the directory that was moved.

**Test.** "a job that was read in part" in `s3api.TestADeleteTakesNoArrivalThatItDoesNotKnowOf`, and `sweep.TestStories`.

**Cost.** None.

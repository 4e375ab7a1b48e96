# rclone's own retry swallowed an arrival

**Found by** an independent test of the guard against [arrivals](../arrivals.md).

**How it showed.** `rclone delete` was refused, ran again by itself, took the file and exited 0, on a mount and through S3.

**Cause.** A new listing counted as a new attempt.

**Fix.** A refusal stands for the process that got it. So does `ENOTEMPTY` for a directory that it has emptied, which is all that `rclone purge` meets.

**Test.** "a second attempt" and "a directory that was not empty" in `mount.TestProgramsRemoveTheArrivalsThatTheyMeanTo`, and "a replaced file" in `s3api.TestADeleteTakesNoArrivalThatItDoesNotKnowOf`.

**Cost.** A program that means to remove the file has to open it, start a command, or wait for a minute. Behind a proxy that shares connections, a new S3 client waits too.

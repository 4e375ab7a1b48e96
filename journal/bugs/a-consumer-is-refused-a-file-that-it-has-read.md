# A consumer was refused a file that it had read

**Found by** an independent test of the clients. The [fix for a second look at the top](a-second-look-at-the-top-ends-a-deletes-guard.md) had brought it in.

**How it showed.** A consumer polled several queues, on a mount or through S3. A file was moved into an idle one between two polls. The consumer read it, and its removal got `EBUSY` or 409.

**Cause.** A read is remembered only if some listing could have the file refused. That was judged by the listing's own version, though it had resumed an older sweep.

**Fix.** The start of that sweep counts too.

**Tests.** `sweep.TestStories`, and "a read in an idle queue" in `s3api.TestADeleteTakesNoArrivalThatItDoesNotKnowOf`.

**Cost.** A few more reads are remembered, within the same bounds.

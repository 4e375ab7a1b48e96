# An S3 client could not delete a new prefix that it had just listed

**Found by** an independent test of the guard against [arrivals](../arrivals.md).

**How it showed.** A program listed the top of its bucket once. Then it listed and deleted the new prefix of each task, and got 409 from the second on. The guard against arrivals had brought this in.

**Cause.** A listing went on with any earlier one whose range took in its prefix, though that had not shown it.

**Fix.** It goes on only with one in whose version the directory was there. As on a mount, the delete of a key that a listing did not show does not count as emptying it.

**Test.** "a prefix not listed" and "a lock of its own" in `s3api.TestADeleteTakesNoArrivalThatItDoesNotKnowOf`.

**Cost.** One more read to list a directory that is newer than the listing above it.

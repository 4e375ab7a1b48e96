# A request for another range released one ahead of its write

**How it showed.** A `Release` gave up waiting for a write that was on its way. The owner then acquired another range, without `Wait`.
Another client was granted the first range, and its file was overwritten when the old write landed.

**Cause.** A request names all that the owner holds, so it also made the release that was due. But it did not wait for the writes on their way, as a release does.

**Fix.** Whenever the servers may have more than is held, a request first puts that right as a repair would.

**Test.** `clustertest.TestAnotherRangeDoesNotReleaseOneWhoseWriteIsOnItsWay`.

**Cost.** One more write before such a request, and a wait for the client's writes.

# Compaction took the reserve of a full bucket, and the collection hung

**How it showed.** After half of the small files in a full bucket were deleted, no later delete freed anything.

**Cause.** A round of compaction made up to 256 copies before it deleted any source. When the bucket refused one, it repeated that PUT for ever, and
no other collection could begin.

**Fix.** A round ends at the first copy made while the bucket is full, so its sources go before the next is made. A copy that a full bucket has not
taken in 30 s ends the collection.

**Test.** `server.TestCompactionDoesNotUseUpTheReserveOfAFullBucket`.

**Cost.** In a full bucket, compaction waits for the store to show each new pack in turn.

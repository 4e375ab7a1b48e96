# `status` was silent while the bucket had no room for a chunk

**How it showed.** With 1 MiB of room left, every larger upload failed with "the bucket is full", small writes went on, and no server's status had a sign of it.

**Cause.** Servers learn that the bucket is full from their own PUTs. Chunks, of up to 128 MiB, go straight from the client to the store.

**Fix.** A client that is refused tells a server, under its write lease. For five minutes `status` then says that a client has found no room.
The word is not checked, so nothing else rests on it: the reserve stays, no write is refused, and no alert fires until a server's own PUT fails.

**Test.** `TestStatusTellsOfABucketThatIsTooFullForAChunk` in `server`, and a case of `health.TestJudge`.

**Cost.** Two new fields in the protocol, and one more request, of at most 5 s, before such an upload fails. A token that may write can cause the finding falsely.

**Weighed, and not built.** A server could check the word by storing as many bytes, and then release the reserve. That would refuse all the small writes that still fit.

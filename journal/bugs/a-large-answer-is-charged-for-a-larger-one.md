# A large answer is charged for a larger one before it

**How it showed.** With buffers of 32 MiB in the server's pool, as the answer to a large stat leaves them, an answer of 1.2 MB over gRPC was charged with 32 MiB.
Eighteen of those, unsent, would have a token refused at the default limit, and the earlier answer could be another token's.

**Cause.** An answer is charged for its whole buffer. Beyond 1 MiB the pool has no sizes, and gives out any buffer that is large enough.

**Fix.** An answer of over 1 MiB gets a buffer of its own size, which does not go to the pool.

**Test.** `TestALargeAnswerIsNotChargedForALargerOneBeforeIt`.

**Cost.** One allocation for each such answer.

# One member's wrong clock fails large reads and writes

**How it showed.** With one member of three 20 minutes ahead, a third of all puts and gets were denied by the store, and that member could not read
cold blocks. A member that was hours ahead also took short-lived tokens for expired.

**Cause.** Presigned URLs and our own GETs were dated by the machine's clock, and tokens were judged by it.

**Fix.** Signatures are dated by the store's clock, which each of its answers tells. Tokens go by the agreed time once a vote has found the machine's
clock over five minutes off.

**Test.** `TestRequestsAreSignedByTheStoresClock` and `TestOneWrongClockEndsNoToken`.

**Cost.** One date is parsed for each answer of the store.

# A clock that leapt ended tokens until the next vote

**Found by** an independent reading of the servers' code.

**How it showed.** One server's clock leapt two hours ahead while the store did not answer it. It denied a token that had an hour left, and a denial is final.

**Cause.** A server stops believing its clock only once a vote has found that wrong, and a vote needs the store.

**Fix.** Before its first vote, and after a leap of over five minutes since the last, a server answers "unavailable" where it would deny a token as expired. After such a leap it makes and renews none either.
Going by the agreed time meanwhile would accept expired tokens on a machine that had been suspended.

**Test.** `TestAClockThatLeapsBetweenVotesEndsNoToken`. Two tests that made a token expire by a leap of hours now leap by four minutes, with shorter lifetimes.

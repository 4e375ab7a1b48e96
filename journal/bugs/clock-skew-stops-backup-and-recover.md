# A wrong clock stopped `backup` and `recover`

**Found by** an independent test against real stores.

**How it showed.** They failed with a bare 403 on a machine whose servers and clients worked.

**Cause.** Their first request is a HEAD, whose refusal cannot name the skew.

**Fix.** A bare 403 whose date is over four minutes from the signature's counts as `RequestTimeTooSkewed`, and is signed again.

**Test.** `TestAHeadThatIsRefusedForItsDateIsSignedAgain`.

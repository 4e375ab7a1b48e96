# A PUT is sent again while the store asks for less

**How it showed.** After SlowDown, a PUT whose first attempt was still running was sent up to eight more times.

**Cause.** The timer that rescues a swallowed PUT did not look at the throttling.

**Fix.** The rescue of a throttled PUT waits until the store has taken another. Never rescuing it was weighed: an outage that swallows one attempt and
answers the next with 503 would then hold a commit for two minutes.

**Test.** `TestAThrottledPutIsNotSentAgainWhileAnAttemptRuns` and `TestAThrottledPutIsSentAgainOnceTheStoreTakesAnother`.

**Cost.** If no other PUT follows, a swallowed attempt now runs until its timeout.

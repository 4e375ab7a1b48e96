# Closes time out one after another

**Found by** an independent test of the fixes to saves.

**How it showed.** In an outage, 20 closes on a mount with `--timeout 1s` and no claim lease failed one by one, over 30 s. No byte is lost.

**Cause.** One caller takes the lease. The others wait without a bound, and when it fails the next begins its own timeout.

**Fix.** That wait has the client's timeout. So a close fails after at most two: one as a waiter, and one as the taker.

**Test.** The scenario `closes-time-out-one-after-another`.

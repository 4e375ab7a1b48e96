# Closes time out one after another

**Open. Found by** an independent test of the fixes to saves.

**How it showed.** In an outage, 20 closes on a mount with `--timeout 1s` and no claim lease failed one by one, over 30 s. No byte is lost.

**Cause.** One caller takes the lease. The others wait without a bound, and when it fails the next begins its own timeout. No mend has been tried: that wait could have the client's timeout.

**Test.** The scenario `closes-time-out-one-after-another`, which is marked.

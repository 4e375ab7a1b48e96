# An erased file stayed on every member's disk

**Found by** an independent test of 2802e2b1, of the core.

**How it showed.** Under `replicated`, a small file that had been erased from the bucket was still in each member's file `register`, and for good once the rule was `stored`.

**Cause.** Carried commits lie in a ring in that file, and only later ones overwrote them.

**Fix.** Ten seconds after the ring has changed, or after a start, the next save writes zeros over all that is outside the newest run. An idle member makes that save by itself.
A ring that has gone round meanwhile is left alone, so a busy one pays nothing. Otherwise it costs a read of 8 MiB from the page cache, and as many zeros as there were bytes.

**Test.** `TestDroppedParcelsLeaveTheFile`.

# A frozen server could publish after `recover`

**Found by** a reading of the project's own exceptions. It was not seen on a real machine, since a test cannot freeze a process's clocks.

**How it would show.** Old servers that were frozen with both their clocks during a recovery would acknowledge writes for 2 s more, and those would be lost.

**Cause.** A look for the stop marker vouches for 6 s, by the machine's own clocks.

**Fix.** The store dates its answer to each commit's PUT. If a date is over 2 s ahead of what the last one led us to expect, earlier looks no longer count.

**Left.** Under `replicated` a write is answered before its PUT, so such a server can still answer for up to 2 s. That rule gives those up at a recovery anyway.

**Tests.** `TestALeapOfTheStoresClockIsNoticed` in `storage/objstore/sockettest`, and `TestAServerThatWasFrozenWithItsClocksLooksFirst` in `engine/stopmarker`.

**Cost.** A commit waits for one more request after such a leap. That is often, if the nodes behind one endpoint disagree on the time by over 2 s.

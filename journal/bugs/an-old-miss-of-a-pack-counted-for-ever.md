# An old miss of a pack counted for ever

**How it showed.** The store hid a pack for a second, and an hour later for another second, as it may when compaction moves it. A replay then skipped at once, without
its 30 s of patience, so a read of an old version failed as unavailable. Until then, each such replay had asked the other servers and the store once more for the pack's blocks.

**Cause.** A server kept the time of the first miss after the store had shown the pack.

**Fix.** A read that succeeds clears it.

**Test.** `TestAnOldVersionWaitsForAPackThatWasHiddenOnceBefore` in `engine/commit`.

**Cost.** None.

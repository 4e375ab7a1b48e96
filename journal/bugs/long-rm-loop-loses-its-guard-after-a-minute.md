# A long loop of `rm` lost its guard after a minute

**Found by** an independent test of the guard against [arrivals](../arrivals.md).

**How it showed.** `for f in run/*/*; do rm $f; done` took a result that had been moved over one of its names, if it needed over a minute to reach that directory.

**Cause.** A command goes by its shell's listing only within a minute of its last use, and removals in one directory were no use of its sibling's.

**Fix.** A listing is in use while one above it, by the same process, is being emptied.

**Test.** `sweep.TestStories`.

**Cost.** None is known. A listing still lapses after an hour.

# `recover` took a commit beyond a gap for a write

**Found by** an independent test of [the fix for gaps](recover-takes-a-gap-for-a-write.md).

**How it showed.** The stored commit beyond a false start's gap had a `mkdir` that was never acknowledged. `--accept-loss` gave up the real branch, for a tree without that directory.

**Cause.** The epoch was read from its end, so the gap was met too late.

**Fix.** It is read from its start, up to the first gap.

**Test.** `recovery.TestAGapInAFalseStartIsNobodysWrite`. The same review found that a rewritten test of the guard had lost its case of a write and then an idle commit, and that is back.

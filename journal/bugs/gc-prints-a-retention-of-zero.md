# `gc --history` printed a retention of zero

**Found** beside a mend of the cushion, and for `--json` by this bug's test.

**How it showed.** On a tree of format 3 that had been upgraded, `gc --history` said that the trash is kept for 0 s, and `gc --trash` said so of the history.

**Cause.** Such a tree states no times, and keeps the usual ones. The command printed what was stated.

**Fix.** It prints the usual time in place of none, with `--json` too.

**Test.** `TestATreeThatStatesNoHistoryIsSaidToHaveTheUsualOne`.

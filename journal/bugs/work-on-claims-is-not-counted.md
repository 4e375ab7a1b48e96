# Work on locks and marks is not counted

**How it showed.** 10,000 replacements of a file with 4,000 of the sender's own marks held the committer for a minute, and 10,000 changes of one lock on a file
that had been moved far down for half of that. A thousand refused replacements of a marked directory held up another token for 20 s.

**Cause.** Only some loops of `core/claims` added to the count, and one-step writes were never postponed.

**Fix.** The catalog counts each row that is read or set while a write is applied, and the loops count nothing themselves. Any write can be postponed, and one that has been four times goes first.
The search for another's mark skips the sender's own in one step, and builds a path only for a file that it names.

**Tests.** `TestAllOfAWritesWorkOnClaimsCounts` in `engine/access`, and both of `own_marks_cost_test.go` in `engine/commit`.

**Cost.** None that was measured.

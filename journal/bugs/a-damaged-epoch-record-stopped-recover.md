# A damaged record of an epoch stopped `recover`

**How it showed.** With one bit of `log/TREE/EPOCH-record` wrong, `recover` failed as corrupt, even with `--accept-loss`. Deleting the object made it work.

**Cause.** The record only helps to find an epoch that the listing does not show yet. A missing one was passed over, and a damaged one was an error.

**Fix.** Both are passed over. The epoch is then found by the listing, for which `recover` has waited.

**Test.** `TestOneLostObjectLosesNoWrite` in `maintenance/mend` harms records too.

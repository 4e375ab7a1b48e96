# An unlock costs the square of its waiters

**How it showed.** One unlock with 4,000 waiters on distinct ranges held the committer for 12 s.

**Cause.** Each grant read all the holders again, and each that gave up a range read all the waiters again.

**Fix.** A wake reads each holder at most once, into an interval tree (`claims/holders.go`). A waiter that is passed over is noted under a holder in its way,
and is looked at again only if that one is granted.

**Tests.** Both of `many_waiters_test.go` in `engine/commit`. `TestLocksUnderRandomMoves` checks the result.

**Cost.** A wake now looks for a holder in the way of every waiter, and not only of those that wanted what was freed.

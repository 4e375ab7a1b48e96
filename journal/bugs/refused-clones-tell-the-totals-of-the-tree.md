# Refused clones tell a token the totals of the tree

**How it showed.** A token with rights on one project alone, and no quota above it, cloned its own files until each size was refused. From what it then held, it worked out the exact bytes of all other projects together.

**Cause.** Totals must not wrap, so a copy is refused where `/` would pass 2^62 bytes or entries. The token knows its own part of that sum.

**Fix.** The paths that a token may write hold at most 2^58 bytes, and as many entries, together (`commit/share.go`). That refusal comes first, and depends on nothing outside those paths.
It holds for every operation, since files that are declared huge fill a tree too. While `/` itself is within that bound, nothing is looked up. A token that may write on `/` has only the old bound.
The lookups do not count as the write's work, or a refusal as too costly would tell whether `/` is within the bound.

**Tests.** `TestRefusedClonesDoNotTellTheTotalsOfTheTree` and `TestATokenIsRefusedAtTheSamePointWhateverOthersHold` in `engine/access`, and `TestTheWorkOfAWriteDoesNotTellTheTotalsOfTheTree` in `engine/commit`.

**Cost.** A project's token cannot make it hold over 256 PiB, clones included. The writes of a token near that bound are applied in order.
Sixteen tokens with different paths can together still reach the bound of `/`. And a token can measure its own paths in this way even if it may not read them, as it can under a quota.
The lookups still take time, so a token that holds nearly 2^58 bytes might tell from the speed of its writes where `/` passes that. That has not been tried.

**What would not do.** Rounding the total hides nothing, since the token can move it a byte at a time until the answer changes. A lower bound on each copy only takes more copies.

# Refused clones tell a token the totals of the tree

**How it showed.** A token with rights on one project alone, and no quota above it, cloned its own files until each size was refused. From what it then held, it worked out the exact bytes of all other projects together.

**Cause.** Totals must not wrap, so a copy is refused where `/` would pass 2^62 bytes or entries. The token knows its own part of that sum.

**Left open.** `TestRefusedClonesDoNotTellTheTotalsOfTheTree` in `engine/access` shows it. No names or contents are told. Both quotas on the token's own path prevent it. Three fixes were weighed, and not built:

- Rounding the total hides nothing, since the token can move it a byte at a time until the answer changes.
- A lower bound on each copy only takes more copies.
- A bound on each token's own paths, far below that of `/`, would hold. The committer would have to check it as it does a quota, also where it applies writes side by side.

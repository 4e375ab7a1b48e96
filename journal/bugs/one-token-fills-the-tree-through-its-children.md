# One token filled the tree through its children

**Found by** an independent test of the connectors and their guards.

**How it showed.** A token with rights on one directory made fifteen children, and each cloned 2^58 bytes. Every other token's copies and restores were then refused.

**Cause.** Each child had a share of its own.

**Fix.** A family is measured by the paths of its founder, unless that may write on `/`.

Each child also had a share of its own of every commit's work and bytes, so a family could hold the committer seventeen times as long as a token. Those are now its founder's too.
A writer could also [fill the bucket](one-token-fills-the-bucket.md) with old versions, with or without children.

**Tests.** `TestAFamilyHasOneShare` and `TestAFamilyHasOneTokensPartOfACommit`.

**Cost.** A child that clones up to the bound can work out the totals of its founder's paths.

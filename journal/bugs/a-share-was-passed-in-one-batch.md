# Two tokens, or one move, passed the share of totals

**How it showed.** Two tokens for one project made huge files at once, and the project came to one and a half times [the 2^58 bytes](refused-clones-tell-the-totals-of-the-tree.md) that it may hold.
A token could also pass that alone, by moving in files from a path where it may read and delete but not write.

**Cause.** Whether a token's writes may be applied side by side, and so unchecked, was judged by what its own writes add. And a move was taken to add no bytes.

**Fix.** Each token must have room for what the whole batch adds. A move from outside a token's paths is checked like a transaction (`commit/share.go`).

**Tests.** `TestTokensOfOnePathDoNotPassItsShareTogether` and `TestAMoveDoesNotPassATokensShare` in `engine/commit`.

**Cost.** None while the tree and a batch together are within 2^58. Beyond that, more writes are applied in order.

# A chain of moves keeps every server from starting

**How it showed.** A transaction of thousands of moves of one directory, or of one file back and forth, committed at once. While it was in the tail, no server could start.

**Cause.** To fetch blocks side by side, a replay works out where each path was before the tail's moves. It followed each path back through all the earlier
moves, hashing every prefix at each step.

**Fix.** The changes are mirrored in a trie (`commitlog/origins.go`), so each path is walked once and a move relinks one place. A path beneath something that the
tail removed gets no hint, and neither does one whose origin is far longer than itself: following those would cost more than applying the change did.

**Tests.** `TestAServerStartsFromATailWithALongChainOfMoves`, `TestMovesBackAndForthDoNotKeepAServerFromStarting` and `TestOriginsAreWherePathsWereBeforeTheChanges`.

**Cost.** A follower builds the trie for the changes of each commit that it cannot replay in parallel.

# A follower takes minutes over a patch at a deep path

**How it showed.** Three patches of 40,000 edits, 30,000 directories down, took the committer a second and a follower over 45 s.

**Cause.** To find which blocks it lacks, a replay looked the path up twice for each edit. Fetching a cold path also walked it from the root again for each level.

**Fix.** The spots of one file share one lookup. Paths are fetched side by side for 128 levels, and one block at a time below that.

**Tests.** `TestTheSpotsOfOneFileShareOneLookup` in `core/namespace` and `TestAReplayLooksUpAPatchesPathOnceForAllItsEdits` in `engine/commitlog` count the work.
`TestAFollowerKeepsUpWithAPatchOfManyEditsAtADeepPath` is the case itself.

**Cost.** Many cold paths that part over 128 levels down are fetched one after another.

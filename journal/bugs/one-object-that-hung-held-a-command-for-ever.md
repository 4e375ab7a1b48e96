# One object that hung held a command for ever

**How it showed.** Each command was run once for each object and listing that it reads, while the store never answered for that one.
`recover`, `relocate`, a restore, a prune, a repair and the last step of `fsck` waited for ever. The rest of `fsck` and a backup did end, but mostly said only "context deadline exceeded".
Their limits counted from the start of a request, so they also cut off a slow read that moved. And `recover` failed each time on one copy of a commit that hung, though the other was good.

**Cause.** Requests are repeated until their context ends. Some callers gave that a deadline, each in its own way, and the others none.

**Fix.** `objstore.Limit` gives a request up once its body has not moved for a time, repeats included, and all these commands read through it. The same bytes count only eight times, so an object that always breaks off ends too.
The error is UNAVAILABLE, and names the key. A block store that serves a command has the same bound on the wait for a block.

That error is never taken for a loss. `recover` tries the other copy of a commit, and fails if that is not good. Its check counts the part as not covered, and not as damaged.
`relocate` does not say that the version is absent. A repair does not go on without a backup whose catalog hangs. A damaged first copy does not make a pack corrupt while its spare hangs.

**Tests.** Those in `backup/hang_test.go` and `objstore/limit_test.go`, and `blockstore.TestAPackIsNotCalledDamagedWhileOneCopyHangs`.

**What failed.** Once moving bytes counted as progress, a backup read the damaged spare of a missing commit for ever. The wait for a pack to show now has the bound too.

**Cost.** `recover`, `relocate` and listings used to outlast any outage of the store. After 10 minutes they now fail, and must be run again.

**Limits.** `fsck` and a backup fail on one copy that hangs, even if the other is good. A server's search for one block still starts afresh every 10 s, moving or not, and these commands load the catalog that way.

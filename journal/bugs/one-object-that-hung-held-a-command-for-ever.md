# One object that hung held a command for ever

**How it showed.** Each command was run once for each object and listing that it reads, while the store never answered for that one.
`recover`, `relocate`, a restore, a prune, a repair and the last step of `fsck` waited for ever. The rest of `fsck` and a backup did end, but mostly said only "context deadline exceeded".
Their limits counted from the start of a request, so they also cut off a slow read that moved. And `recover` failed each time on one copy of a commit that hung, though the other was good.

**Cause.** Requests are repeated until their context ends. Some callers gave that a deadline, each in its own way, and the others none.

**Fix.** `objstore.Limit` gives a request up once its body has not moved for a time, repeats included, and all these commands read through it. The same bytes count only eight times, so an object that always breaks off ends too.
The error is UNAVAILABLE, and names the key. A block store that serves a command has the same bound on the wait for a block.

That error is never taken for a loss. `recover` tries the other copy of a commit, and fails if that is not good. Its check counts the part as not covered, and not as damaged, and fails unless loss is accepted.
`relocate` does not say that the version is absent. A repair does not go on without a backup whose catalog hangs. A damaged first copy does not make a pack corrupt while its spare hangs.

A check does without one copy that hangs, if the other is good, and asks for it only once. A backup says that it has left that copy out. `fsck` checks all the rest, and then fails, since it cannot vouch for that copy.

**Tests.** Those in `backup/hang_test.go`, `backup/one_hangs_test.go` and `objstore/limit_test.go`, and `blockstore.TestAPackIsNotCalledDamagedWhileOneCopyHangs`.

**What failed.** Once moving bytes counted as progress, a backup read the damaged spare of a missing commit for ever. The wait for a pack to show now has the bound too.
At first `recover` and `relocate` went on when such an object cut their check short, though it had time left, and the rest of that part might have shown a loss.

**Cost.** `recover`, `relocate` and listings used to outlast any outage of the store. After 10 minutes they now fail, and must be run again.

**Limits.** A backup fails if a copy is answered for while it is checked, and hangs only when it is copied. A restore and a repair wait 10 minutes before they take the other copy.
They fail if a pack's hash in the backups hangs, and a repair also if it has to search the backups for a block and meets a copy that hangs. Each names the object, and nothing is lost.

# Old disks that lacked one batch served an older tree

**Found by** an independent test of [the guard against old disks](two-old-disks-lose-writes.md).

**How it showed.** All members started on copies of their disks from just before the last write, and served the tree without it.

**Cause.** Only a later commit says that one was published. Without that, the bucket and the disks are exactly as after a crash before the swing, so the guard could not stop.

**Fix.** The two cases need not be told apart, since to publish the commit is right in both. After a crash its writers were told nothing, or "outcome unknown".
So a server that finds commits of the root's own epoch, linked to the root by their hashes, stores them again and sends the swing that their committer would have sent (`engine/rollback/sequel.go`).
Reads and writes wait for that. Once a later epoch has begun the swing fails, as the old committer's would. No listing is used.

A server that starts beside a live committer sees such commits too. So it gives the leader 2 s to move the root first.

**What no mend can reach.** If the store hides every commit that the disks lack, then all that a server can read is byte for byte what it would read had those writes never been made.
It must serve in that case, so it serves in this one. To wait would help only if the store's delay had a bound. This takes most disks going back in time within that delay of the last write.

**Test.** `TestTheLastBatchIsPublishedAgain` in `engine/rollback`.

**Cost.** Two more GETs in each look. After the crash of a majority under load, the start waits for one round of PUTs and a swing.

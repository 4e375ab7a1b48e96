# A follower never pruned a place that was full

**Found by** an independent test of the operator's tools. That was by reading.

**How it showed.** Once its backups failed for lack of room, it made no more room.

**Cause.** There were three, of which the reading had found the first. A new follower pruned only after a backup of its own had finished. Its own failed backups left signs of life, which put its prune off.
And signs aged by the time of the newest manifest, which then stood still.

**Fix.** It starts from the newest listed backup, discounts its own signs, and takes the time from the prune's marker. A place that refuses even that marker still cannot be pruned.

**Test.** `TestAFollowerThatStartsInAFullPlacePrunesIt`.

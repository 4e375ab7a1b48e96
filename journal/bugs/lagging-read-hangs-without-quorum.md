# A lagging read hangs without a quorum

This bug is open.

**Found by** an independent test of the core.

**How it shows.** Two of three servers die just after a write. The survivor lacks it, so the writer's lagging read waits until its deadline.

**Cause.** A server learns that a commit is confirmed only from the register. The bucket has the commit, but it also has some that never were.

**What was tried** (e8da2386, since undone). Each frame of answers carried the newest confirmed head, signed with the cluster's keys. A read showed that receipt, and a server that was behind followed it.
That answered the read. But an independent test showed that a client's word could then move a replica. After members had come back on old disks, one lagging read took a server onto the abandoned branch,
where its linearizable reads lacked an acknowledged write. A receipt of a commit that had been lost stopped reads on every server. Both are worse than the wait.

**What might do.** Answer from a state on the side, which never becomes the replica's. Loading a state also tells the block store which catalog to go by, and the caches of versions go by number,
so that state needs a block store and caches of its own. Receipts must also be accepted across a change of keys. Under `replicated`, no server can answer if only the lost disks have the commit.

**Test.** `.ci/scenarios/lagging-read-hangs-without-quorum`.

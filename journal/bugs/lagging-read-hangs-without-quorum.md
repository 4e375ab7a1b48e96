# A lagging read hung without a quorum

**Found by** an independent test of the core.

**How it shows.** Two of three servers die just after a write. The survivor lacks it, so the writer's lagging read waits until its deadline.

**Cause.** A server learns that a commit is confirmed only from the register. The bucket has the commit, but it also has some that never were.

**What was tried** (e8da2386, since undone). Each frame of answers carried the newest confirmed head, signed with the cluster's keys. A read showed that receipt, and a server that was behind followed it.
That answered the read. But an independent test showed that a client's word could then move a replica. After members had come back on old disks, one lagging read took a server onto the abandoned branch,
where its linearizable reads lacked an acknowledged write. A receipt of a commit that had been lost stopped reads on every server. Both are worse than the wait.

**Why the client must be asked.** Take a survivor that has version N-1 of epoch E, and finds a commit N of that epoch in the bucket.
Either that was confirmed, or it was not and epoch E+1 confirmed another N, which the store still hides. The survivor sees the same in both cases.

**Fix.** Frames carry the head again, and a lagging or numbered read names it. A server that cannot reach a quorum replays the commits up to the version asked for,
if they link by hash to its own head, and answers from that (`server/aside.go`). The version never reaches the replica, its caches or the check of rights.
So a false head misleads only its sender, and needs no signature, which also ends the trouble with changes of keys.

Where no server can do that, a lagging read fails as unavailable once all that it has tried for 20 s have been behind (`conn/lagging.go`).
That is so if the survivor lacks over 1,024 commits or 64 MiB of them, or under the rule `replicated`, where the commit may be on the dead members' disks alone.
A read by number then waits.

**Test.** `clustertest.TestASurvivorAnswersTheReadsOfAWriteThatItNeverHeardOf` and `client.TestALaggingReadEndsOnlyIfEveryServerStaysBehind`.

**Cost.** About 60 bytes in a frame and in such a read. A diff, and a read whose base has moved, still need a server that has the version.

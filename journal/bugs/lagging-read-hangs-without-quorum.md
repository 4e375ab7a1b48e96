# A lagging read hung without a quorum

**Found by** an independent test of the core.

**How it shows.** Two of three servers die just after a write. The survivor lacks it, so the writer's lagging read waits until its deadline.

**Cause.** A server learns that a commit is confirmed only from the register. The bucket has the commit, but it also has some that never were.

**What was tried** (e8da2386, since undone). Each frame of answers carried the newest confirmed head, signed with the cluster's keys. A read showed that receipt, and a server that was behind followed it.
That answered the read. But an independent test showed that a client's word could then move a replica. After members had come back on old disks, one lagging read took a server onto the abandoned branch,
where its linearizable reads lacked an acknowledged write. A receipt of a commit that had been lost stopped reads on every server. Both are worse than the wait.

**Fix.** The read ends. Each frame tells the version that its server has, and a lagging read fails as unavailable once every server that it has tried for 20 s has lacked the client's (`conn/lagging.go`).

**Why it is not answered.** No server can answer from what it knows itself. Take a survivor that has version N-1 of epoch E, and finds a commit N of that epoch in the bucket.
Either that was confirmed, or it was not and epoch E+1 confirmed another N, which the store still hides. The survivor sees the same in both cases, and only the dead members could tell it.
Under `replicated` the commit may be on their disks alone. So an answer would have to rest on the client's word.

**What might answer it** under the rule `stored`: with a receipt, answer from a state on the side, which never becomes the replica's. Loading a state also tells the block store which catalog to go by, and the caches of versions go by number,
so that state needs a block store and caches of its own. Receipts must also be accepted across a change of keys.

**Test.** `client.TestALaggingReadEndsOnlyIfEveryServerStaysBehind`.

**Cost.** Such a read no longer waits for the quorum to come back.

# A lagging read hung without a quorum

**Found by** an independent test of the core.

**How it showed.** Two of three servers died just after a write. The survivor lacked it, so the writer's lagging read never answered.

**Cause.** A server learnt that a commit was confirmed only from the register. The bucket had the commit, but it also has some that never were.

**Fix.** Each frame of answers carries a receipt: the newest confirmed head, signed with the cluster's keys for this tree. A lagging or numbered read shows the newest, and a server that is behind follows it.
The committer tells its head with forwarded answers, so the receipt covers a write that its server has yet to replay.

**What else was considered.** Failing the read after a while would end the wait, but not keep the promise. An unsigned head would let any token make a server show a commit that was never confirmed.

**Test.** `TestASurvivorAnswersALaggingReadOfAWriteThatItNeverHeardOf`.

**Cost.** About 80 bytes in the first frame of a session after each commit, and in each such read. The read still waits if there are no keys, if its version came only from a stream, or if under `replicated` only the lost disks have the commit. In that last case no server can answer.

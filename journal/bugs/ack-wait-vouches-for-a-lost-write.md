# `ack --wait` waited through a recovery, and vouched for a write that it had lost

**Found by** an independent test of 2802e2b1, of the known issues.

**How it showed.** A job's write was answered under `replicated`, and all disks were lost before `ack --wait` had reached a server. The command waited for `recover`, and exited 0.

**Cause.** The newest version that it could learn was that of the recovered tree. The [earlier fix](ack-wait-succeeds-for-a-write-that-recover-lost.md) needed an answer from before the loss.

**Fix.** The request says for how long its caller has waited, the dial included. The server fails it if the catalog has a later recovery or restore that may have undone writes. The client's time of day is not used. Nor is the recovery's, by a server that was serving before the wait began.

**Left.** A recovery that ended before the command began is not its to tell: it cannot know when the job began. The job's own client does know.

**Test.** `TestAWaitThatBeganBeforeARecoveryFails`.

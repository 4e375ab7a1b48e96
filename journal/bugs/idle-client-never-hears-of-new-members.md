# Idle clients and S3 endpoints never found new members

**Found by** an independent test of 2802e2b1, of the core.

**How it showed.** After all members had been replaced, an idle client's `put` exited 7. An S3 endpoint answered 503 to every token that it had not served before.

**Cause.** A server told of the others only in a frame that it sent anyway. And the endpoint dialled for each new token with the addresses of its start.
So did Python's bridge at its first call, and `gc` or `fsck` when it started again.

**Fix.** A server sends each session a frame within a second of a change. An idle client pings every 30 s, and so leaves a silent server while it knows others.
The endpoint dials what its own client knows. The bridge connects at its start, and a job that can start again keeps an idle client.

**Tests.** `TestASilentSessionIsToldOfANewServer`, `TestAnIdleEndpointServesANewCallerThroughAServerThatHasComeSince`, `TestAnIdleClientLeavesASilentServer`.

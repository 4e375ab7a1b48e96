# A late try at a change of administration undid a later change

**Found by** a reading of the code, and an independent test that records clients' requests.

**How it showed.** `expire set` was sent over a link that stalled, and again over another. `expire clear` followed. Then the first try arrived, and the rule was back.
Likewise `lease drop --token` took later leases, and `member add` brought back a member that had been removed.

**Cause.** The client repeated a call that had no identity, and the server made a new write for each try.

**Fix.** Each try carries an `api.Attempt`, and the server commits under that, so the reply cache treats it as any repeated write (`server/attempts.go`).
`lease drop` makes many commits, so it takes the version of its first from the cache, and spares the leases that were taken later. To create, revoke and confirm a token were safe to repeat already.

Members and the rule of `ack` are changed in the register, and by no commit. There each try first commits its number, and gives up if a later one has done so.
Those changes must work while the store is down, so they go on after 2 s without that commit. A late try can thus still land in such an outage, or if its server pauses just after the commit.
A repeat also makes the change again if another operator undid it while the call was still under way. To close that, the register would have to keep outcomes.

The test also showed that a server without a quorum held `expire set` for ever. It now refuses, and the client goes to another.

Under the rule `replicated`, a repeat that found its token or its retention there was answered before the bucket had it. It now waits.
And `token confirm` exits 8 if it fails after it has confirmed another name.

**Test.** `clustertest.TestAChangeOfAdministrationIsMadeOnce`, `TestARepeatedCreationOfATokenWaitsForTheBucket`, and the script `tokens` of `internal/cli`.

**Cost.** One more commit for `lease drop`, `member` and `ack`.

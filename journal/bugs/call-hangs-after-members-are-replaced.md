# A denied client's call hung once the members were replaced

**Found by** an independent test of the core.

**How it showed.** A token was revoked, and then all three members were replaced. The client's next call never returned.

**Cause.** A denied client gets no hello, and so hears of no new server. When the last that it knew had gone, it forgot the denial, and took that for an outage.

**Fix.** A denial stands until a server says otherwise: each round of dials that reaches nobody fails the waiting calls with it. A call also ends the pause between rounds, of up to a minute, if the token file has changed.

**What else was considered.** Sending the list of servers with a denial would tell a revoked token where they are, and a client that dials once a minute could still miss the change.

**Test.** `TestACallEndsOnceNoKnownServerCanServeIt`.

**Cost.** If a token is renewed and all servers stop before the client has tried again, its calls are denied during that outage, and do not wait.

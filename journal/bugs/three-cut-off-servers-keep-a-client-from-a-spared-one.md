# Three cut-off servers keep a client from a spared one

**How it showed.** In a review of the fix for [two cut-off servers](two-cut-off-servers-pass-a-client-back-and-forth.md), with staged servers.
Three of them failed every request, and named each good one as spared or absent, or not at all. A client went round those three until its time ran out. It did so before that fix too.
It has not been seen with real servers. By the code, it takes a cluster of 18 or more whose followers are all cut off from its members,
one of six or more in which only the committer can serve, or good servers that have all started since the others were cut off.

**Cause.** Each hello sorts the servers that it names as running ahead of the rest. That undoes the move to the end of all but the server that was left last.

**Fix.** A server that the client has left is tried again only after the other running ones, and two that are spared, absent or no longer named. Those take turns. What it has left is forgotten once the client has stayed with one server
for a minute, or when that server tells that the other has come back. If a spared server is all that is left, the client stays with it for that minute.

**Tests.** `client.TestAClientGetsToASparedServerIfNoOtherWillDo`, `TestEveryServerGetsItsTurnWhateverTheHellosSay` and `TestAClientStaysAWhileWithASparedServerIfNoOtherWillDo`.

**What failed.** At first all other servers went before one that was left. A client forgets no address, so after an election it could wait a second for each server that had ever gone,
and lose its locks: `TestAClientGetsBackToAServerThatItHasLeftHoweverManyHaveGone`. `TestAClientGetsToAServerThatNoneNamesHoweverManyHaveGone` shows that each still gets its turn.

**Cost.** In a second failover within a minute, up to two servers that are absent are tried before the one that was left, which takes a second for each that is silent.
After an outage of the whole cluster, a spared server may keep its share of clients for a minute.

**What remains.** It takes a second to give up on a server that says hello and cannot serve. So a client that meets eight of those in a row still loses its locks.

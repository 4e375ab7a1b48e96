# Three cut-off servers keep a client from a spared one

**How it showed.** In a review of the fix for [two cut-off servers](two-cut-off-servers-pass-a-client-back-and-forth.md), with staged servers.
Three of them failed every request, and named each good one as spared or absent, or not at all. A client went round those three until its time ran out. It did so before that fix too.
It has not been seen with real servers. By the code, it takes a cluster of 18 or more whose followers are all cut off from its members,
one of six or more in which only the committer can serve, or good servers that have all started since the others were cut off.

**Cause.** Each hello sorts the servers that it names as running ahead of the rest. That undoes the move to the end of all but the server that was left last.

**Fix.** None has been tried.

**Test.** `client.TestAClientGetsToASparedServerIfNoOtherWillDo` is expected to fail.

# A follower that started beside a sick server exited

**Found by** the outside check: `follow`, seed 80109.

**How it showed.** `backup --follow` was restarted while one member's disk was failing. It exited with 7 after 30 s, and no backup followed.

**Cause.** There were two. A server without a quorum kept the call for 20 s at a time, so the client never left it. And a follower outlasted an error only once a server had told it where the tree is.

**Fix.** Such a server refuses at once. A follower tries again from its first connection on.

**Cost.** A follower that is given a wrong address now warns for ever, where it exited.

**Tests.** `TestAJobPassesOverAServerThatHasNoQuorum` and `TestAFollowerThatStartsInAnOutageOutlastsIt`.

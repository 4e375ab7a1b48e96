# Followers missed a checkpoint between two feeders

**Who found it.** Runs of 4,000 mounts on separate virtual machines, on 2802e2b1 too. Ghosts had shown stalls of no known cause, 13 s or more after a failover, which may have been this.

**How it showed.** From 4 to 16 s after each of five power cuts, 6 to 15 followers each asked the committer for 7,000 to 30,000 blocks, one by one. At best commits fell from 64 a second to 51.
Once they fell to 9, and once, while [the committer's heap grew](../memory.md#a-member-is-ready-to-take-over) too, to 2, and it gave up the lead. No answer was wrong.

**Cause.** Followers get a checkpoint's packs through a tree of servers, and a feed sent only what came after it had begun. So a pack was lost for a whole branch if it passed while a dead member was still
listed, which lasts 4 s, or while the tree changed. A failover changes it three times: at the election, when the dead member is dropped, and when it comes back.
The store hides a new pack, so after 2 s the followers went to the committer for its blocks.

**Fix.** A server tells a new feeder which packs it has, and is first sent the others of the last 8 s. A follower waits that long for a pack, on its older checkpoint, where it waited 2 s.
After the one power cut with that, no server asked for more than 136 blocks in a second. An older feeder ignores the request.

Fetching the whole pack from the committer was not built: each follower would take about 30 MB from it at once, ahead of its commits.

**Test.** `peer.TestANewFeederSendsWhatWasMissed`.

# `status` says that all is well while servers are cut off or do not vote

**How it showed.** In three ways. Two members could reach the leader and not each other, and `status --wait` succeeded, though stopping the leader
would stop writes. A follower was cut off from the members and refused everything, and `status --wait` succeeded as long as the tree was quiet.
One member of five could not write its disk, and no finding said so.

**Cause.** The first answer about the members was taken, and that comes from a server which waits for nobody. A server without a committer was
noticed only by its lag. A member that answers and does not vote was noticed only if the quorum had none to spare.

**Fix.** All the servers that the command names are asked, and the gloomiest answer that shows a quorum counts. The other two are findings of their own.
At first an answer that was late, or showed no quorum, was left out, so the leader's word alone still sufficed when the others' roll calls timed out. Now the cluster is not whole then.

**Test.** `TestAClusterIsNotWholeWhileTwoMembersCannotReachEachOther`, `TestTheWordOfOneServerDoesNotMakeAClusterWhole`, `TestAllIsNotWellWhenAFollowerIsCutOffFromTheMembers` and
`TestAllIsNotWellWhenOneOfFiveAnswersAndDoesNotVote`.

**Cost.** `status` waits for the slowest roll call, within its usual limit. A removed member that still runs, and is still named in `COPPICE_SERVER`, now fails `status --wait`.

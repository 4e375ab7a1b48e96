# Two sound members of three served nothing until an operator came

**Found by** an independent test of 2802e2b1, of the core and of the known issues.

**How it showed.** With one member gone, all requests were refused after clean stops of the other two, after the death of a stopped member's holder, after a crash while the third ran on a failing disk,
and when a crashed member came back to others that had regrouped without it.

**Cause.** A memo was void beside any final record, and after any later promise of any node that answered.

**Fix.** It is void only if the member has been admitted without it since: see [the decision](../one-rule-for-a-memo.md), which also shows why a power cut still needs an operator.

**Tests.** `TestTwoMembersWithTheirMemosServe`, `TestACrashDuringTheReplacementOfADeadMember`. For safety, `TestWhoseWordBearsAMemoOut`, `TestNoMemoLetsAnOldDiskVote`, `TestAHolderRemembersThatItHasGivenARecordOut`, `TestSimulationWithMoves` and the model.

# An old server that `upgrade` had missed stopped all writes

**Found by** an independent test of the operator's tools.

**How it showed.** A member of release 0fba283 was out of reach during `coppice upgrade`. Later it took the lead and kept it. Writes timed out, and `status` said "All is well".

**Cause.** That release does not exit when the root changes to a format that it cannot read, as 2b84dc28 does. Raft knew nothing of formats, and `status` did not compare them.

**Fix.** Each Raft message says which format its sender reads. The others drop the vote requests and the entries of a member that cannot read the root, and never hand over to it.
It still holds the root and votes. `status` names it, `status --wait` fails, and `upgrade` names each server that does not answer.

**Rejected.** Having `upgrade` refuse while a member is silent. Writes are refused until the upgrade, so one dead machine would then stop them.

**Tests.** `TestAMemberThatCannotReadTheValueVotesAndNeverLeads` in `register`, and `TestAllIsNotWellWhenAServerIsTooOldForTheTree` in `frontend/health`.

**Cost.** Two bytes in each message between members.

# A follower never backed up again after `relocate`, and never exited

**Found by** an independent test of the collector and the operator's tools.

**How it showed.** After the store got another name, `backup --follow` only repeated that another backup would follow.

**Cause.** It kept the first location, and took the mismatch for a passing failure.

**Fix.** It exits, and says why, so that its supervisor starts it again.

**Rejected.** Opening the stores again: the backups' endpoint is by default the tree's, so the backups could move too, unasked.

**Test.** The scenario `follower-never-backs-up-after-relocate`.

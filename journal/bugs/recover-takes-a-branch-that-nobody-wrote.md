# `recover` took a branch that nobody had written

**Found by** an independent test of [the fix for abandoned branches](recover-takes-an-abandoned-branch.md), which had brought in one of its cases.

**How it showed.** Members started on old disks, and the operator stopped them at once and ran `recover`. It named the real tree as the abandoned branch. If that start had had more epochs, it took the old tree in silence.

**Cause.** A committer makes commits of its own, so the false start was the branch with the latest date.

**Fix.** If the epochs prove a fork, `recover` reads the last ones back to a commit that changes a file. It names a later branch that has none as a loss, and with `--accept-loss` leaves it out.

**Rejected.** To count any answered request as a write. Mounts renew their leases as soon as a server is back.

**A first try** only printed a line. An independent test showed that a token which had been revoked on that branch then worked again. To leave out any branch now suspends all tokens, as other lost writes do.

**Test.** `TestABranchThatChangedNoFileDisplacesNone` in `maintenance/recovery`.

# `recover --dry-run` failed beside a cluster in use

**Found by** an independent test of the operator's tools.

**How it showed.** After six waits it exited with 5, and told the operator to stop every server. The manual advises just such a trial.

**Cause.** It wanted the log to stand still, though a dry run stops nobody.

**Fix.** If the log changes in the second wait too, a dry run goes on from where it ended one wait ago, and says so. A change in the first may be only the store's delay.
The command also says now that a recovery raises the tree's format.

**Test.** `TestADryRunAnswersBesideAClusterThatGoesOn`.

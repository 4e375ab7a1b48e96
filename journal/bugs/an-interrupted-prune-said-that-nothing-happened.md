# An interrupted prune, recovery or repair said "it did not happen"

**How it showed.** `backup prune` was interrupted when it had deleted a backup, `recover` when it had left the marker that stops the old servers for good, and `backup` when it had written its manifest.
Each exited with 7, and said that it did not happen. So did `backup restore` and `fsck --repair-from`.

**Cause.** An ended context counts as unavailable, unless the command says that it has begun to write. These did not.

**Fix.** They exit with 8, as the other commands of many writes do.

**Test.** `cli.TestAnInterruptedCommandDoesNotSayThatNothingHappened`.

**Cost.** They may exit with 8 though they had not written yet.

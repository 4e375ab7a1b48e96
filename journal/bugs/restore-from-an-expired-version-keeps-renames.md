# A restore to an expired version kept renames, and exited 0

**How it showed.** A file was renamed within a run, the run was removed whole, and the history passed. `trash restore --from` brought the file back under its later name.

**Cause.** Without the history, items were placed by their stamps, which say nothing of what is inside a directory.

**Fix.** Such a version is refused, with a pointer to `--since`. The placing by stamps is gone.

**Test.** `clustertest.TestARestoreToAnExpiredVersionIsRefused`, and the scenario `restore-from-an-expired-version-keeps-renames-in-silence`.

# `trash restore --from` left out what had been renamed

**Found by** an independent test of what keeps and deletes data.

**How it showed.** Two of a run's four files came back, with exit 0. The other two, or their directories, had been renamed between the version and their removal.

**Cause.** An item that was attached after the version counted as not having been there, and was dropped before the plan was made.

**Fix.** The restore reads the moves since that version, also those that lead out of the path, and puts each item where it was then. If the history has gone, or a file went with a newer directory, it names the item and fails.

**Rejected.** To restore whatever was born by then, under its last name. That brings back what was moved in from elsewhere, and two files can have gone from one name.

**Test.** The script `restore_to_a_version`, and `clustertest.TestARestoreToAnExpiredVersionIsRefused`.

**Cost.** `--from` reads the history of the path since that version, and again for a wider path if moves lead out of it.

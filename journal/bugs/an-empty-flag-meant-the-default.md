# An empty flag meant the whole tree, or the newest backup

**How it showed.** With a variable that was never set, `mount --root "$DIR"` mounted the whole tree, `backup restore --id "$ID"` restored the newest backup, and `fsck --repair-from "$PLACE"` only checked. An `--id` that no backup has was called corrupt, with code 10.

**Cause.** An empty string was also how each flag said that it was not given. A manifest that is asked for was taken to have been stored.

**Fix.** These flags refuse an empty value, as `--at` does. An unknown ID is not found, with code 3.

**Test.** `cli.TestScripts/empty_flags` and `backup.TestAnIDThatNoBackupHasIsNotDamage`.

**Cost.** None.

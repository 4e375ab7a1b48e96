# A repair overwrote a pack that the store was only hiding

**How it showed.** The store hid a pack for longer than a check waits. Compaction had put a file that was in the backups, and a newer one, into it. The repair wrote the first and zeros, and the newer file was lost.
The same happened with a copy in the backups that had rotted beneath another block of the pack.

**Cause.** A missing pack was taken for lost, so that the bytes that no hash vouched for seemed to spoil nothing.

**Fix.** A missing pack is written only if it is exactly the original: all its blocks match their hashes, or the whole has the hash that a backup now stores beside each pack.
Otherwise the command says so, and goes on with the other objects. Only the operator's `--accept-loss` puts a part in its place.

**Test.** `backup.TestARepairDoesNotReplaceAHiddenPackByAPartOfIt`, `TestARepairDoesNotReplaceAHiddenPackByARottenCopy` and `cli.TestARepairTakesAPackForLostOnlyWhenTold`.

**Cost.** One more small object for each pack in a place of backups, `backup-sums/KEY`. A lost pack that compaction wrote after the last backup, or that was copied without its hash, usually needs the flag.

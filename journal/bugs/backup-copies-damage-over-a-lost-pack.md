# A backup replaced a lost pack by a damaged one, and gave it a new hash

**Found by** an independent test of the operator's tools.

**How it showed.** The place lost a pack that had rotted in the tree. The backup and its restore exited 0, and a file was corrupt.

**Cause.** `taking.replace` copied a pack that no walk had checked, and overwrote the hash that would have shown the change.

**Fix.** `taking.vouch` takes a pack only if it has its first hash, or this backup's walk has found it sound. Otherwise the backup starts again as a full one, which names the files.

**Test.** `TestAPackThatThePlaceHasLostIsNotReplacedByADamagedOne`.

**Cost.** If the hash is lost with the pack, that takes a full backup.

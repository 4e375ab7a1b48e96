# A save to another file overwrote it without the trash

**How it showed.** `SaveTo` an older file overwrote bytes that the Writer had never seen, and they were left only in the history.

**Cause.** The patch named the version at which the Writer had seen its first file, and the other had not changed since.

**Fix.** For another path the patch names no version.

**Test.** `TestASaveElsewhereSendsWhatItOverwritesToTheTrash`.

**Cost.** None.

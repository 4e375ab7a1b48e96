# `backup get` changed modes

**Found by** an independent test of the operator's tools.

**How it showed.** 2775 came back as 0755, and 0555 as writable, though the manual says that modes are kept.

**Cause.** The mode was only passed to `open` and `mkdir`.

**Fix.** A copy is made private, and then gets its group and mode. If it cannot have its group, the one that it has gets no rights of its own.
A read-only directory gets its mode last. Files lose setuid and setgid, since they are the caller's.

**Test.** `TestBackupGetGoesOnPastALostBlockAndKeepsModes`. This fix [opened private files](backup-get-opens-private-files.md) at first.

# `backup get` opened files that a directory above had kept private

**Found by** an independent test of [the fix that keeps modes](backup-get-changes-modes.md), which had brought it in.

**How it showed.** A run from beneath a 0700 home came back as 0755, even under the umask 077. In a setgid directory, entries that record no group went to the caller's primary group.

**Cause.** Each copy got its own entry's mode exactly, and always a `chown`.

**Fix.** The top of the copy loses the rights of those whom the directories above kept out. An entry without a group keeps the one that the local directory gives it.

**Test.** `TestBackupGetKeepsOutThoseWhomADirectoryAboveDid`.

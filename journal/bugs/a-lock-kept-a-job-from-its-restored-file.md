# A lock kept a job from its restored file

**Found by** an independent attempt to break the homes (an-unrelated-lock-keeps-a-job-from-its-restored-file, close-of-a-locked-log-fails-though-it-is-restored), and the long random stories.

**How it showed.** A file was removed and restored while it was open. If it had ever been locked, or any program on that mount held any lock, it stayed unfinished. The later bytes went to the trash, and `close` gave `ESTALE`.

**Cause.** A restored file has no locks, and the [mend of that](restored-file-has-two-lock-holders.md) kept out all that might depend on one.

**Fix.** Such a save is refused once, and told where the file is. The mount moves each owner's locks there, in one commit, and looks which of its other locked files are gone.
The save then follows, if the content has no change that its writer has not seen. That is judged by fingerprints, and not from the restore on: a lock that is taken on a removed file shows its old bytes, so a counter could go back.
An unlock now saves a file that another client has removed, so no unsaved write outlives its lock. A file that was unlinked on its own mount is not saved at each unlock, since sqlite would fill the trash. Such writes stay out of a restored file.

**Cost.** After a restore, one refused save, a commit for each owner, and a lookup for each other locked file.

**Tests.** The stories with locks and restores in `mount.TestWritersShareAFileUntilOneChangesAnothersBytes` and `mount.TestStoriesThatHaveBrokenAPromise`.

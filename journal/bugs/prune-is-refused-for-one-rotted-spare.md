# A prune was refused for one rotted copy of two

**Found by** an independent test of the operator's tools. The check that a prune makes of what it keeps had brought it in.

**How it showed.** `backup prune` said that a backup "cannot be restored", though that restored whole. A follower pruned nothing while it kept that backup.

**Cause.** The prune judged each key alone, while a restore falls back on the other copy.

**Fix.** The prune does so too, if the backup lists the other copy. One that it does not list could be deleted by the same prune.

**Test.** `TestAPruneNeedsOneSoundCopyOfAnObject`.

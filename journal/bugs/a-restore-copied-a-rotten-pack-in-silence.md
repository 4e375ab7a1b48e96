# A restore copied a rotten pack in silence

**How it showed.** A bit of a pack had flipped in the place of the backups. The restore exited 0 and started the members on it, though the manual says that it stops at a rotten object.
By the time that `fsck` found the damage, choosing another backup meant emptying the members' disks again.

**Cause.** A restore only compared two reads of a pack. Backups keep each pack's hash, but only a repair used it.

**Fix.** A restore checks that hash. With `--accept-loss` it names the pack and copies it all the same, since its other blocks are good.

**Test.** `backup.TestARestoreStopsAtARottenPackAndCanKeepTheRestOfIt`.

**Cost.** Three small requests for each pack. Rot in a block that nothing needs stops a restore too.

**Limits.** A pack that was set aside has no hash.

# A follower pruned the backup that was being restored

**Found by** a reading of the backups' code.

**How it showed.** A restore or `backup get` takes the newest backup by default. Beside a follower that one was deleted within 15 minutes, and the command then called sound data missing. The manual only advised `--id`.

**Cause.** A prune knew nothing of readers.

**Fix.** A reader writes `backups-read/ID` every 4 minutes, and a follower keeps a backup whose sign is under 10 minutes old.

**What is left.** A reader whose credentials cannot write has no way to reach the follower, since it needs no server. It fails as before.

**Test.** `TestAFollowerKeepsABackupWhileItIsRead`.

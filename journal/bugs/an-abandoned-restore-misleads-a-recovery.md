# A recovery returned an abandoned restore

**How it showed.** A restore was cut short, and an older backup was restored into the same place. A later `recover` chose the first one's higher epoch, and
acknowledged writes were gone.

**Cause.** A restore looked only for the servers' marker.

**Fix.** A restore waits for the listing to settle, and refuses any commit or marker that is not its own backup's.

**Test.** `backup.TestAnAbandonedRestoreMisleadsNoRecovery`.

**Cost.** A restore takes 30 s longer, and another `--id` needs another place.

# A cluster could start in the place of the backups, and collect them

**How it showed.** `recover --store` with that place, or `backup restore` into it under another spelling of the endpoint, started a cluster there. Its collector
deleted most of the backups' objects.

**Cause.** `recover` had no check, and `restore` compared the settings as strings.

**Fix.** A backup first leaves the marker `backup-place`. `recover`, `restore` and `relocate` refuse a place that shows it, or any list of a backup.

**Test.** `cli.TestNoClusterRuinsAPlaceOfBackups` and `cli.TestRelocateTakesOnlyAWholeCopy`.

**Cost.** One small object.

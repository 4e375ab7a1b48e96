# A backup ended other people's pauses, and never ended its own if it died

**How it showed.** A backup undid a `gc --pause` that was given while it ran. Of two backups the first to end let collection loose on the second. One that was
killed left collection off for good.

**Cause.** All of them shared one bit.

**Fix.** Each backup has a lease of its own, which it renews, and confirms before it writes its manifest. The collector ends a lease that has been silent for a
minute, or less with a short history.

**Test.** `cli.TestABackupDoesNotEndAnOperatorsPause`, `cli.TestABackupDoesNotEndAnothersPause`, `cli.TestCollectionOutlivesABackupWhoseTerminalCloses` and
`backup.TestABackupWhoseLeaseHasLapsedWritesNoManifest`.

**Cost.** One row of the catalog, one call in the protocol, and a commit every 12 s during a backup. A backup that cannot reach the servers for a minute may
fail, and has to be resumed.

# A full place of backups stopped collection

**Found by** an independent test of the collector beside the operator's tools.

**How it showed.** The place of `backup --follow` reached its quota. The follower said nothing, `gc` waited, and `status` said that all was well.

**Cause.** A PUT that found no room was repeated for 10 minutes, while the backup kept the lease that deletes wait for.

**Fix.** A backup or a restore fails at once if its place is full, with exit code 12. A follower says so, lets go of its lease, and tries again after its pause.
`gc` says when it waits for a follower, for whatever reason, and so does `status` after 30 s.

**Test.** `TestABackupToAFullPlaceFailsAndLetsCollectionGoOn` in `cli`.

**Cost.** A single backup no longer waits for somebody to make room. The same command resumes it.

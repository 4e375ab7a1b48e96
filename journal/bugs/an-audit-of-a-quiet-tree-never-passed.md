# The audit of a quiet tree kept failing after an upgrade

**Found by** [an independent test of the late mends](../attacking-late-mends.md). [One of those](an-audit-passed-over-a-deleted-rows-bytes.md) had made it.

**How it showed.** After an upgrade from 2802e2b1, `gc --audit` of a quiet tree with 30,000 rows of restores still exited with 5 when the history had passed 16 times.

**Cause.** The audit waits until the catalog has left its older packs, but a checkpoint rewrites only 16 leaves of an unchanged catalog.

**Fix.** An audit that names those packs sets `renew-before`. Until a pass from after that version has ended, each checkpoint rewrites 4,096 more leaves, which is about 8 MiB.
The audit's own commits bring the checkpoints, so a larger catalog may need several audits, and the message says so. A full bucket is not asked. What an audit needs in order to pass is unchanged.

Two other ways were rejected. To hurry whenever `bytes_until` is ahead would rewrite the catalog of every upgraded tree, even in a full bucket.
To rewrite it in one checkpoint has no bound, and once made a large catalog outlast its timeout every time.

**Cost.** The catalog is written once more, and each of those checkpoints may wait 2 s for its blocks. Every checkpoint reads one more setting.
The reply cache still keeps the older packs for ten minutes, and the history must pass after that.

**Tests.** `gc.TestTheAuditOfAQuietTreePassesAfterAnUpgrade` and `commitlog.TestAPassThatIsAskedForBeginsAfreshAndIsMadeOnce`.

# A writer that followed a restore undid a later chmod

**Found by** an independent attempt to break the homes.

**How it showed.** A job's `fchmod` was saved to the trash. The file was restored and made private. The job's next save opened it again.

**Cause.** A save marked its old edits, but not its old metadata.

**Fix.** It marks both. At first it went by the value alone, and only in saves with new bytes. So a repeated `fchmod` was dropped (a-restored-writers-new-chmod-is-dropped), and one by itself came late (a-synced-chmod-without-bytes-undoes-a-later-one).

**Cost.** None.

**Test.** `mount.TestAWriterThatFollowsARestoreLeavesALaterModeAlone`.

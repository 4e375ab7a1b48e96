# A refused `WriteAt` was saved in part

**Found by** an independent test of the Go SDK.

**How it showed.** A write that the spool had no room for returned 0. The next `Sync` stored some of it, in place of bytes that had been accepted.

**Cause.** It changed page after page, and could fail to get a later one.

**Fix.** `overlay.write` first stores all that needs room, where no span shows it, and overwrites unsaved bytes last.

**Cost.** None. A spool whose disk fails to overwrite bytes that it already holds can still leave a part.

**Test.** `clustertest.TestAWriteThatTheSpoolRefusesChangesNothing`.

# The guard against old disks took expiry for a write

**Found by** an independent test of [the fix for unwritten branches](the-guard-passes-a-branch-that-nobody-wrote.md).

**How it showed.** A file expired during a start on old disks. At the next start the servers went on serving the old tree.

**Cause.** It was [the mistake of `recover`](recover-takes-expiry-for-a-write.md), in a second copy of the rule.

**Fix.** Both ask `Commit.HasClientsChange`.

**Test.** `rollback.TestATreeThatWentBackGoesOnOnlyIfItHasBeenWrittenSince`.

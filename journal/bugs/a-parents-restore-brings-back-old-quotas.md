# A parent's restore brings back old quotas

**Found by** a reading of [the fix for a directory's own quota](restore-drops-the-quota.md). It is open.

**How it shows.** A quota is set on `/projects/liver`, and `/projects` is restored to an earlier version. The quota is gone, and nothing says so. No byte is lost, and the token must have been able to remove that directory with its quota.

**Cause.** A quota is part of its directory's entry, and a restore links one entry without a look beneath it.

**Tried.** `Client.Restore` compared the two versions, and set each present quota again in the same transaction. The test then passed. It was not kept:

- To set a quota takes the admin right. A project's token, whose restore succeeds today, was denied.
- With 100,000 changed files a restore took 0.3 to 1.1 s, and not 0.06 to 0.13 s. That grows with the change, and the guard's window with it.
- By a reading: a damaged directory could no longer be restored, a quota that is set during a forced restore would still go, and so would those beneath a `Copy` with `Replace`.

The committer could do it at no such cost if each directory counted the quotas beneath it. That takes a new format.

**Test.** `clustertest.TestAQuotaHoldsAgainstTheRestoreOfADirectoryAbove`, which is expected to fail.

# A parent's restore brings back old quotas

**Found by** a reading of [the fix for a directory's own quota](restore-drops-the-quota.md).

**How it shows.** A quota is set on `/projects/liver`, and `/projects` is restored to an earlier version. The quota is gone, and nothing says so. No byte is lost, and the token must have been able to remove that directory with its quota.

**Cause.** A quota is part of its directory's entry, and a restore links one entry without a look beneath it.

**Tried.** `Client.Restore` compared the two versions, and set each present quota again in the same transaction. The test then passed. It was not kept:

- To set a quota takes the admin right. A project's token, whose restore succeeds today, was denied.
- With 100,000 changed files a restore took 0.3 to 1.1 s, and not 0.06 to 0.13 s. That grows with the change, and the guard's window with it.
- By a reading: a damaged directory could no longer be restored, a quota that is set during a forced restore would still go, and so would those beneath a `Copy` with `Replace`.

Two more were weighed. Each directory could count the quotas beneath it, but that changes every entry, inner node and logged change, and old trees would need a walk.
Quotas could live only in the catalog, by path, but then each write would look up every directory above it there, and a quota would not follow a move.

**Fix.** The quota stays in the entry, and the catalog lists the paths at which one has been set or cleared. The committer looks at those beneath a directory that a copy replaces, and logs ordinary updates, so a replay knows nothing of it.

**Cost.** A row for each such path, and `quota set` is applied alone. The list lacks quotas from before format 8 until they are set again.
At first it did not follow moves, and an independent test showed a moved quota lost. Now each move looks into it once, and one that takes a listed directory along is applied alone.

**Test.** `clustertest.TestAQuotaHoldsAgainstTheRestoreOfADirectoryAbove`.

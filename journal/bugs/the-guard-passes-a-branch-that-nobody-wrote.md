# The guard against old disks passed a start that nobody had written to

**Found by** a search for the mistake that [`recover` had made](recover-takes-a-branch-that-nobody-wrote.md).

**How it showed.** In simulated time, members started on old disks unnoticed, as they can under an earlier release or while the store hides the later commits. Nobody wrote. At their next start the guard saw the real tree's commits, and still served the old tree.

**Cause.** It took every branch for abandoned that was dated before the root's head. But a committer makes commits of its own.

**Fix.** It compares with the last commit that has changed a file. So the servers stop, and `recover` takes the real tree.

**Test.** `TestATreeThatWentBackGoesOnOnlyIfItHasBeenWrittenSince`, in `engine/rollback`.

**Cost.** Up to 128 reads, one after another, and only once the bucket has shown another branch. A start that has made more commits than that, or whose first ones have been collected, still counts as written.

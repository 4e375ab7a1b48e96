# A task was published twice after its directory was replaced

**Found by** an independent test of tasks.

**How it showed.** A task was killed, and its commit landed. A large task then replaced the directory by a clone. `--publish` said that nothing was published, and `--force` applied the task again. That broke P94 and P2.

**Cause.** The task's mark counted only on the id that it had opened, and a directory that could not be found was taken for a commit that had not landed.

**Fix.** The mark counts on every copy, and the task also asks at the path where it last saw its directory. The work has an empty file that is removed before each commit is sent.
If that is missing and no mark is found, the exit code is 8. A field of the record would not do, since a full disk must not stop a commit.

**Test.** `workspace.TestWorkThatHasLandedIsNeverToldThatItHasNot`.

**Cost.** Work of an earlier release whose directory is gone exits 8, and not 5.

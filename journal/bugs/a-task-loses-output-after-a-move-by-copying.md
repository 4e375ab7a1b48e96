# A task lost what it wrote after a move by copying

**Found by** an independent test of 2802e2b1, from public reports.

**How it showed.** Root's task moved a directory whose path had over 256 bytes, or a user's moved one under a mapping. Later writes were lost, with exit 0.

**Cause.** Overlayfs refuses such a rename, so `mv` copies. The guard against that served only users, left out mappings, compared times that a store need not change, and gave up after 256 files.

**Fix.** A task fails if an open or mapped file loses a directory that existed. Copies are no longer matched with their sources. A file that is closed while `mv` is still copying counts as open.

**Test.** `workspace.TestAnOpenFileThatLosesItsDirectoryFailsTheTask` and `TestAMappedFileThatLosesItsDirectoryFailsTheTask`.

**Cost.** A task now also fails if it removes such a directory under its own log, or moves it by copying under an idle writer. Root's listings of input directories in which it has written wait for a look, as users' did.

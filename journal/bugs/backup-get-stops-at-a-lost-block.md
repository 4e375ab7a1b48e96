# `backup get` stopped at a lost block of a directory

**Found by** an independent review of the admitted limits.

**How it showed.** Of 3,001 files it copied only those before the block.

**Cause.** A listing ends at its first error.

**Fix.** It then salvages the directory in memory, as `discard` does, and lists the rest of that.

**A try that failed.** Salvage alone passed only damaged blocks, since in a tree a missing one may yet show. In a finished backup it will not, so there it counts as damaged.

**Test.** `TestBackupGetGoesOnPastALostBlockAndKeepsModes`.

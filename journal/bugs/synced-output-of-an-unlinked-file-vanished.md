# Synced output vanished after `rm -rf` on the job's own machine

**How it showed.** If anybody had the output open to read, or the job had opened it `O_RDWR`, its later writes, `fsync` and `close` succeeded, and the bytes were in neither the tree nor the trash.

**Cause.** Any file with a reader was taken for a temporary one when it lost its name.

**Fix.** A file is temporary only if the process that unlinks it has it open both to write and to read, by `/proc`. A rename never makes one. Even a temporary file goes to the trash once it is synced, and its close still succeeds.

**Test.** `TestOutputThatAnotherProcessRemovesReachesTheTrash` and `TestATemporaryFileIsSavedOnlyIfItIsSynced`.

**Cost.** A temporary file that is synced after its unlink is uploaded. One that is unlinked by a process which does not have it open goes to the trash, and its last close gives `ESTALE`.

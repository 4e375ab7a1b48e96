# A task published zeros after a write error on its disk

**Found by** an independent test of tasks.

**How it showed.** The spool was on a thin volume that was full for a while. `dd conv=fsync` succeeded, the task exited 0, and 40 MiB of zeros were published. That broke P94 and P7.

**Cause.** The overlay is volatile, so the command's `fsync` wrote nothing, and nobody asked later whether writeback had failed.

**Fix.** After its last read and before its commit, the task calls `fsync` on the overlay, which reports any error of the spool's file system since the mount. The record then says that the work is damaged.
Only `--force` publishes that, as unfinished files. Errors in syncing kept work count too, and the work of a killed task is synced before it is read.

The first try called `syncfs`, and saw nothing: Linux skips that on a read-only file system, which the overlay is by then.

**Test.** `workspace.TestAWriteErrorInTheSpoolFailsTheTask`.

**Cost.** Another program's write error on the same file system fails the task too. Publishing a killed task syncs that file system once.

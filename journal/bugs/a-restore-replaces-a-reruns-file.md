# A restore replaced the file of a rerun

**Found by** following an independent test's lead about second restores.

**How it showed.** A job's files were removed while it wrote `out`, so its output went to the trash. A rerun made a new `out`, synced it, and died. `trash restore DIR` exited 4, since the place was taken,
and yet put the old output there. The rerun's file went to the trash.

**Cause.** A writer's saved item takes the place of an earlier state of its file, and any unfinished file passed for one. The file was also judged by the birth of the item that the plan
had chosen for its path, even if that had not come back.

**Fix.** A file has that item's birth only if it is what the item was. One that was born since the removal, and has been written, is another's.

**Test.** `mount.TestARestoreOfAWritersOutputLeavesTheFileOfARerun`.

**Not changed.** The earlier states stay in the trash. If the restored file is moved away, another restore brings one back to the free path, as unfinished.

# A reader's lock left a removed file unfinished

**Found by** the long stories, with seed 1236: `a1 open; a2 read; a1 at1; c rmdir; a1 exit; a2 lock`.

**Cause.** A lock of a removed file makes a save, to follow a restore. That named a writer again after its finish, and a reader's close finishes nothing.

**Mend.** Only a file that still has a writer makes that save.

**Test.** "a reader's lock of a removed file that was closed" in `mount.TestStoriesThatHaveBrokenAPromise`.

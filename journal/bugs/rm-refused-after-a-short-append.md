# `rm -r` conflicted with a close that had returned

**Found by** an independent review of open files.

**How it showed.** `echo two >>d/log; coppice rm -r /d` exited 5.

**Cause.** The close left a resting record, about which no server asks. The release dropped it, and so changed the file after `rm` had looked.

**Fix.** The close drops such a record itself, and likewise one in a file that has replaced the writer's. A change that leaves no stamp was given up, since diffs and the order of a commit go by the stamps. To leave the record for good would grow a shared log's entry to 168 KB.

**Cost.** Such a close waits for two commits and not one, but for at most 2 s for the second. The number of commits is the same. The close of a new file without bytes makes one lookup more.

**Test.** `mount.TestStoriesThatHaveBrokenAPromise`, and the scenario of this name.

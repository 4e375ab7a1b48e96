# A loop took a move into a directory that its job had made

**Found by** an independent attempt to break the mends of deletes. 2802e2b1 kept the file.

**How it showed.** A script cleared `run/*`, and made `run/a` and `run/z` again. Within the minute it ran `for d in run/*; do rm -rf $d; done`. A result that was moved into `run/z` after `run/a` had gone was taken, and the loop exited 0.

**Cause.** Both rounds were one delete, which never reached into a directory that its job had made since it began. So the second round had no guard, though alone it would have had one.

**Fix.** A delete takes in such a directory with its first removal under a listing that shows it. A master that clears its tasks by name lists no such thing, and works as before.
A script that names its new directories in turn makes that master's calls, and still takes the arrival, as at 2802e2b1. That has a marked test.

**Test.** "a loop over directories that it has made", "a second listing in that loop" and "a move before that loop" in `sweep.TestStories`.

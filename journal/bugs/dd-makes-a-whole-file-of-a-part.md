# `dd` and `rsync` made a whole file of a part

**Found by** an independent review of the promises.

**How it showed.** A dead writer's file was copied within a mount by `read` and `write`. The copy passed for whole.

**Cause.** Only `copy_file_range` tells a mount of a copy.

**Fix.** The mount remembers dead writers' files that were read to their end. A file that the same session closes with the same bytes gets a dead writer.
To taint all that a reader writes was given up: a job that resumes from a part would never make a whole file.
Copies of a live writer's file stay whole, since the manual has always said so, and a snapshot of a log is meant to be read.

**Cost.** The close of a file that has the size of such a part reads both, up to their first difference.

**Left.** A copy that changes the bytes, or that goes through another mount or a local disk, cannot be told.

**Test.** `mount.TestACopyByReadsAndWritesOfADeadWritersFileIsUnfinished`.

# `dd` and `rsync` made a whole file of a part

**Found by** an independent review of the promises.

**How it showed.** A dead writer's file was copied within a mount by `read` and `write`. The copy passed for whole.

**Cause.** Only `copy_file_range` tells a mount of a copy.

**It is still open.** In 423542a7 the mount remembered dead writers' files that were read to their end. A file that the same session closed with the same bytes got a dead writer.
That caught `dd` and `rsync`, and was taken out again. An independent test showed within minutes that equal bytes are no proof of a copy:
a rerun after a `tail` of the part passes through just those bytes, any new table has the header that a dead job left, and `rsync -I` of the good original writes them too.
Each then stayed unfinished for good. To decide at the release would mend only the first.
To taint all that a reader writes was not built: a job that resumes from a part would never make a whole file.

**Test.** `mount.TestACopyByReadsAndWritesOfADeadWritersFileIsUnfinished`, which is marked.

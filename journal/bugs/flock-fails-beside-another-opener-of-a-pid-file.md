# `flock` failed beside another opener of the lock file

**Found by** an independent attempt to break [the rules for rivals](../rivals.md), which had caused it.

**How it showed.** Two scripts on one mount had run `exec 9>lock`, and another mount rewrote the file. `flock 9` gave `ESTALE`.

**Cause.** The second script had emptied the file and not locked it yet, and so passed for a job whose file must stay behind.

**Fix.** A handle that has written nothing keeps its file only from a lock through another inode, which then need not fail.

**Cost.** None.

**Test.** `mount.TestWritersShareAFileUntilOneChangesAnothersBytes`, "a lock beside another opener".

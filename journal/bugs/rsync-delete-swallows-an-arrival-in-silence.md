# `rsync --delete` took an arrival in silence

**Found by** an independent test of the guard against [arrivals](../arrivals.md).

**How it showed.** A result was moved into a run that rsync was clearing. Both exited 0, and the file was only in the trash.

**Cause.** The mount refused the unlink, but took the refusal for knowledge. rsync repeats a failed unlink at once, as does `rmtree` with the usual handler of errors.

**Fix.** A refusal stands for the same process until it lists the directory again or opens the file, or for a minute. Other commands pass as before. rclone, which lists again, is still let through.

**Test.** "a second attempt" in `mount.TestProgramsRemoveTheArrivalsThatTheyMeanTo`, which had asserted the bug. The programs of `twins` now list again before they repeat a refused call.

**Cost.** A program that only repeats its call waits a minute.

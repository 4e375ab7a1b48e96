# A task in a PID namespace published a part, with exit 0

**Found by** an independent test of 2802e2b1, from public reports.

**How it showed.** A container's script ended before its `tee >(...)`. Linux killed that writer, and its output passed for whole.

**Cause.** The supervisor does not reap the orphans of an inner namespace. It heard of the kill by a pidfd, but took it for one that the script had waited for.

**Fix.** A file that a process had open when SIGKILL ended it is unfinished, whoever has waited for that process.

**Test.** `workspace.TestAWriterThatEndsWithItsPIDNamespaceLeavesAPart`.

**Cost.** `kill -9 $pid; wait` now leaves the log of that helper unfinished. Before Linux 6.15 such a kill is still missed.

# copytruncate left a shared log unfinished

**Found by** an independent attempt to break [the rules for rivals](../rivals.md), which had caused it.

**How it showed.** A job wrote a log, another mount appended a line, and the log was truncated on the job's machine. The job's `close` gave `EIO`.

**Cause.** The truncation had cut off unseen bytes, so the hole before the job's offset passed for another rank's lost part.

**Fix.** That holds only for a truncation that is a writer's first edit, of a file that it saw empty.

**Cost.** None.

**Test.** `mount.TestWritersShareAFileUntilOneChangesAnothersBytes`, "copytruncate of a log that another has added to".

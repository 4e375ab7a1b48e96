# A log's maker spoiled a job's output

**Found by** an independent test of [the mend for dropped ranks](a-rank-is-dropped-and-no-call-fails.md), which had caused it.

**How it showed.** A launcher made a log with `>>`, and a job on another mount opened it with `>`. The launcher appended a line and closed. The job's `close` gave `EIO`, and the log stayed unfinished.

**Cause.** Any closed writer whose output the file did not begin with was taken for a rank.

**Fix.** The entry notes which rival has left gaps in its output. Only another's gaps make a rank.

**Cost.** A record of 41 bytes while such a file is unfinished, in format 7.

**Tests.** The stories of a log's maker in `mount.TestWritersShareAFileUntilOneChangesAnothersBytes`.

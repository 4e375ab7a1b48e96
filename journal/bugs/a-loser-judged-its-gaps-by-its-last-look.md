# A loser judged its gaps by its last look

**Found by** seed 910212 of [the three mounts](../three-mounts.md), and the second case by reading.

**How it showed.** A sparse output was cut off, rewritten and replaced elsewhere. Its `close` gave `EIO`, though it had shared no byte with anybody.
And a rank that had saved before the other began was dropped with no failure, and its part was whole in the trash.

**Cause.** [A loser is told](a-rank-is-dropped-and-no-call-fails.md) if others had bytes in its gaps. It looked at the state that it had seen last, which may be too late or too early.

**Fix.** It looks at the content's last version. The entry says when it was last emptied, so a state that no longer had the output does not count.

**Left.** If the file has been replaced again or moved since, the loser still goes by what it has seen.

**Cost.** One or two reads at the close of a replaced output that has gaps and rivals.

**Tests.** "a sparse output that has looked at its rewrite" in `mount.TestWritersShareAFileUntilOneChangesAnothersBytes`, and "a maker with O_TRUNC that begins beside the other's bytes", which had expected that silence.

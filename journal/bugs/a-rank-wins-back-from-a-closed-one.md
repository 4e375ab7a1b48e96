# A rank won the file back from a closed one, and nobody was told

**Found by** the test of [the mend for reserved zeros](a-header-over-reserved-zeros-drops-a-rank.md), with another placeholder.

**How it showed.** One rank wrote a placeholder. Another wrote the header and its part, and closed. The first then wrote its part. Only that was in the tree, as a whole file, and no call failed.

**Cause.** The second had parted, and its gap had no bytes of the first yet. The first then won as any replaced writer does, and looked for holes only within its own size.

**Fix.** If a rival wins back from a rival's output that has holes, the committer tells it that file's size, as it does [when it parts from one](a-rank-is-dropped-and-no-call-fails.md).
Its `close` fails unless it has covered the other's bytes. For this a parting rival's small file keeps its holes.
To take zeros for holes was not built: it would fail the shorter of two jobs with binary outputs.

At first the other had to have finished. An independent test showed that ranks which close together, as after a barrier, then slip through: a `close` returns before its finish.

**Cost.** A job's close also fails if it has won back from a rival whose output was longer, and sparse at the time.

**Tests.** The stories of those who win back, in `mount.TestWritersShareAFileUntilOneChangesAnothersBytes`.

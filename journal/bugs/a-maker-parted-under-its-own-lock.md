# A file's maker parted from a rival under its own lock

**Found by** an independent test, as a lead.

**How it showed.** A program made a file, and another mount emptied and wrote it. The first locked it through a second descriptor, and changed a byte through the first. Its byte alone took the file's place.

**Cause.** A lock showed a [rival's](../rivals.md) bytes only to the descriptor that took it. A maker went along with its process's lock only if the file had been replaced.

**Fix.** It does so in both cases, as long as it has written nothing.

**Cost.** Such a lock reads the two openers' processes in /proc.

**Test.** "a maker's second descriptor locks a rival's bytes" in `mount.TestWritersShareAFileUntilOneChangesAnothersBytes`.

# A job that was cut off was mixed with its rerun

**Found by** an independent test of mounts.

**How it showed.** A job opened its output, and its mount was silent for 13 s. The rerun wrote the file. The first job came back, and wrote into it. So did a kept save, when it was sent again.

**Cause.** The rerun's `O_TRUNC` brought the dead writer to rest, and a writer at rest could not be a rival.

**Fix.** A record at rest is marked too, and `coppice finish` keeps the mark. A kept record carries its writer's output. See [rivals.md](../rivals.md).

**Cost.** A truncation to 0 logs every record of its file.

**Test.** `mount.TestWritersShareAFileUntilOneChangesAnothersBytes`, the stories with "dead" or "dies" in their names. `clustertest.TestAKeptOutputIsNotMixedWithThatOfARerun`.

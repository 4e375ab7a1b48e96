# Ranks that wrote the same header lost their parts

**Found by** an independent review of open files.

**How it showed.** Three ranks opened one file with `O_TRUNC`, and each wrote one header and its own part. Two parts were zeros, in a file that passed for whole.

**Cause.** Any first edit that met bytes at offset 0 was taken for another job's output, and replaced the file.

**Fix.** The committer refuses a save that meets a rival's bytes, at any offset, and the writer compares them with its own. Equal bytes change nothing. See [rivals.md](../rivals.md).

**Cost.** Each rank's first save takes a second commit, and reads the bytes that it overlaps.

**Test.** `mount.TestWritersShareAFileUntilOneChangesAnothersBytes`, the stories "ranks ...".

# A rank that reserved room lost its part

**Found by** an independent attempt to break [the rules for rivals](../rivals.md), which had caused it.

**How it showed.** One rank called `posix_fallocate`, for which glibc wrote a zero to each block. Another's part then replaced the file.

**Cause.** Beyond 64 KiB those zeros counted as a rival's bytes.

**Fix.** A run of up to 16 zeros counts as a hole, and so do any zeros where a save meets over 1,024 separate runs.

**Cost.** None. A rank that fills the file with zeros has written it, as a job that only writes zeros has.

**Test.** `mount.TestWritersShareAFileUntilOneChangesAnothersBytes`, "a rank that reserves room".

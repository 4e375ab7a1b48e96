# The rank that had made a file dropped another's part

**Found by** an independent attempt to break [the rules for rivals](../rivals.md), which had caused it.

**How it showed.** One rank opened with `O_TRUNC`, and another had happened to make the file. That one read the header and changed it, and the first one's part turned to zeros.

**Cause.** To make a file counted as emptying it for good, and bytes that a program had read counted as unseen.

**Fix.** A writer that only made the file stops being a rival if its first bytes go beside the others'. And what a rewriter has read through its own descriptor, it may overwrite.

**Tried first.** That also let off a job that had made the file with `O_TRUNC`, and the exhaustive test found the mix.

**Cost.** Such a read takes the file's mutex once more.

**Test.** `mount.TestWritersShareAFileUntilOneChangesAnothersBytes`, "a rank that only made the file" and "a rank that reads the header first".

# A header over reserved zeros dropped a rank

**Found by** an independent test of [the mend for zeros](small-rewrites-mix-over-zeros.md), which had caused it.

**How it showed.** One rank wrote zeros in place of a header. Another wrote its part and the header, and closed. The first then wrote its part. Only that was in the tree, and no call failed.

**Cause.** The zeros counted as a rival's bytes, so the ranks parted.

**Fix.** Zeros in the first 64 KiB that travelled in a commit count so only against an output without gaps, as a job's is.

**Left.** Ranks still part over any other placeholder, as they must. [One of them is told](a-rank-wins-back-from-a-closed-one.md).
A job that writes out of order, and only over another's zeros, [still shares its small file](a-job-with-gaps-mixes-over-zeros.md).

**Cost.** One more read when a rank's save meets another's bytes.

**Test.** `mount.TestARanksHeaderOverReservedZerosPartsNobody`.

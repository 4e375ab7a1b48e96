# A job that writes out of order is mixed with another over its zeros

**Open. Found by** a reading of [the mend for reserved zeros](a-header-over-reserved-zeros-drops-a-rank.md), which causes it.

**How it showed.** Two mounts emptied a small file. One wrote `H`, a zero and `A`, and closed. The other saved `B` over the zero, and then wrote `H`. The mix passed for whole.

**Cause.** Against an output with gaps, inline zeros in the first 64 KiB count as room that is kept for a rank. Two ranks with one header, of which one fills the other's place with zeros, make these very calls.

**Tried.** Without that rule the test passes. But ranks that reserve their header with zeros then part, and their job fails (`mount.TestARanksHeaderOverReservedZerosPartsNobody`).
That is the commoner use, so the rule stays. To count only the zeros of a closed output would fail the same ranks whenever the first is the faster.

**Test.** `mount.TestAJobThatWritesOnlyOverARivalsZerosIsNotMixedWithIt`, which is marked.

# An unlinked file grew its mount without bound

**Found by** an independent review of bounds.

**How it showed.** A program wrote scattered bytes to a file that it had unlinked, and the mount's memory grew with their number.

**Cause.** No save relieves such a file of its list of ranges.

**Fix.** Beyond 524,288 ranges, a write that touches none of them gives `ENOSPC`. Joining ranges by filling the gaps would instead take the spool 64 KiB for each byte.

**Test.** `TestAFileWithNoNameHasABoundedNumberOfRanges`.

**Cost.** That refusal. Mapped pages are never refused, so their ranges are bounded only by the mapping's size.

# A file of tiny extents took its reader's memory

**How it showed.** A reader with a budget of 16 MiB took over 400 before the first byte of a file of 1 MB, whose extents had one byte each.

**Cause.** It gathered the signed requests for all of a buffer's extents first, and counted only the bytes.

**Fix.** A buffer has 256 parts at most. The rest is fetched 256 parts at a time into one slice. Parts that lie in the same range of an object share one GET.

**Test.** `TestAFileOfTinyExtentsCannotTakeItsReadersMemory`.

**Cost.** In such a buffer, a read beyond the first 256 parts waits for all the rest.

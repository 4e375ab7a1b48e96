# A write after a long append missed its offset

**How it showed.** In a review. A mount that could not see its caller took an append of within a page of 1 MiB, and then a `pwrite` at offset 1.
Another mount had appended three bytes before both. The byte landed at offset 4, and no error was given.

**Cause.** The [fix for an append's two parts](a-save-came-between-the-parts-of-an-append.md) lets a mapped page change appended bytes where they lie.
An append that only looked like a first part left the same true of the next ordinary write, however late. That then moved with the appended bytes.

**Fix.** Linux lets no ordinary write come between two parts, so one ends the hold before it is made. The appends are saved first, as at any other time.

**Test.** `mount.TestAWriteAfterAnAppendThatLookedLikeAFirstPartLandsAtItsOffset`.

**Cost.** That save.

**Left.** A mapped page that is written back after such an append, and before the next write, still moves with the appended bytes that it covers.
That was run, and is left so: those are the bytes that the mapping showed, and a whole page at its old offset would overwrite what another mount has appended.

# After a lock, a file that had shrunk ended in zeros

**How it showed.** The random comparison with a local directory read 47,424 bytes, under a lock, of a file that another mount had cut to 31,770.

**Cause.** A notification cannot make the kernel's size smaller, so the kernel learns that from short reads. It had two requests under way to read
ahead. The one wholly beyond the end was answered first, and set the size to its own offset. Linux then ignored what the other said of the size, and
filled its pages with zeros.

**Fix.** The first request for a range beyond the end gets an error, which the kernel passes to nobody when it reads ahead. If a program wants that
range, the kernel asks again and is answered. That was not enough for threads that read at once, which got zeros in one try of four. So the kernel
now asks for the size before a `read` of such a file (`FUSE_AUTO_INVAL_DATA`), and the error is left for `splice` and mappings.

**Test.** `mount.TestALockerReadsNothingBeyondTheEndOfAFileThatHasShrunk`, `TestLockersThatReadAtOnceAllFindTheEndOfAFileThatHasShrunk` and `TestRandomCallsMatchALocalDirectory`.

**Cost.** If reading ahead has been switched off for the mount, the first `splice` beyond the new end of such a file gives `EIO`.

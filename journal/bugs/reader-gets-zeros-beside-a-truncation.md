# A reader got zeros beside a truncation

**Found by** an independent check of recorded calls.

**How it showed.** One program read a file while another on that mount called `ftruncate`. One time in ten, the read gave zeros that the file never had.

**Cause.** The reader had opened the file first, and so used the page cache. Its READ waited for the truncation's commit, and was answered short at about the same time.
During a truncation Linux does not lower its size for a short read, and so hands out the zeros with which it has filled the pages.

**Fix.** A short READ for the cache is answered only once the truncation has been, and `/proc` shows that its thread has run and gone to sleep.

**Argued, not built.** To answer with the former bytes would leave those in the last page, beyond the end. An error would reach the reader, since the kernel asks only twice.

**Left.** The wait is bounded by 1 s, and is 50 ms for a thread that `/proc` does not show. A thread that gets no processor for so long still lets the zeros through.
An open with `O_TRUNC` gave the same, one time in 70 to 300, and is now waited for too. If it has to drop pages that another client has made stale, it may itself wait for the READ, until that bound.

**Cost.** A read of a file's last page through the cache may wait for up to 1 s, if a busy thread has truncated that file within the last second and still has it open.

**Test.** `mount.TestAReaderBesideATruncationGetsNoZeros`. It cannot hold a read back behind `O_TRUNC`, which `fusedev.TestAShortReadIsHeldBackByATruncationThatIsUnanswered` has without a kernel.

# An append through the kernel's cache was torn

**How it showed.** In a review. Two mounts appended lines of 5,000 bytes to one file, through descriptors that got `O_APPEND` from `fcntl` after the open, as `fdopen` gives it.
Meanwhile copies of the descriptors were closed. Of 1,287 lines, 121 were torn. No byte was lost.

**Cause.** A handle that is opened with `O_APPEND` bypasses the cache, but the mount is not told of an `fcntl`. Through the cache, Linux cuts a write at the end of a first page that it does not have,
and wherever it has to fetch a page of the buffer. Saves [waited](a-save-came-between-the-parts-of-an-append.md) only after a request of nearly 1 MiB.

**Fix.** For an append through the cache, the mount reads the length of the caller's `write`, and saves wait until that many bytes have come.
Where it cannot see the length, they wait after a request that starts inside a page and ends with one.

**Tried.** That last rule alone mended lines from ordinary memory. Of 52 lines that were written from a fresh mapping of a file, 49 were still torn.

**Test.** `mount.TestNoSaveComesBetweenThePartsOfAnAppendThroughTheCache` and `TestNoSaveComesBetweenTheManyPartsOfAnAppendThroughTheCache`. The case above now tears no line, from either kind of buffer.

**Cost.** A read of `/proc` for each append through such a descriptor, and three or four more for one that is cut. Where the length cannot be seen, a whole append that ends with a page holds saves up for 5 s, or until the next write.

**Left open.** The length of a `writev`, or of a caller that the mount may not trace, is not seen. If pages of its buffer have to be fetched, it can still be cut.
Nothing in the request tells such a part from a whole write, and a wait after every append would hold up each `fsync` of another thread for 5 s.
`TestNoSaveComesAfterAnUnseenPartThatEndsInsideAPage` is expected to fail.
A process that is killed between two parts leaves the first, as it can on a local disk.

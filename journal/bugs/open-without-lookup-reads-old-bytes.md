# An open with no lookup read old bytes

**Found by** an independent review of open files.

**How it showed.** A file that was bound into a container gave its old bytes for good after a rewrite. So did `/dev/fd/N`.

**Cause.** An open took the bytes that the lookup before it had found, and these have none.

**Fix.** An open, and the `stat` of a file that nobody has open, looks for itself unless the same thread was answered a lookup of that file in the last millisecond. A node with no readers moves on. Otherwise the open gives `ESTALE`, on which Linux walks the path again and gets a new inode if it can. Looking at every open would double the requests of all of them.

**Test.** `TestAnOpenOrAStatWithNoLookupIsNotStale`.

**Cost.** One more request for an open that is held up after its lookup. A bound file that has changed is read without the page cache.

**A regression.** An independent test of the fix found that `/proc/PID/exe` gave `ESTALE` after a rewrite. A running program's inode now keeps its bytes for readers, as it would on a local disk: `TestARunningProgramCanReadItselfAfterARewrite`.

**Left.** `/dev/stdin` gives `ESTALE` if its file has been rewritten since the shell opened it. The old descriptor must keep its bytes and the new one must not, and one inode has one size and one cache.

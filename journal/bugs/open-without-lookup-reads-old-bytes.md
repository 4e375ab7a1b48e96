# An open with no lookup read old bytes

**Found by** an independent review of open files.

**How it showed.** A file that was bound into a container gave its old bytes for good after a rewrite. So did `/dev/fd/N`.

**Cause.** An open took the bytes that the lookup before it had found, and these have none.

**Fix.** An open, and the `stat` of a file that nobody has open, looks for itself unless the same thread was answered a lookup of that file in the last millisecond. A node with no readers moves on. Otherwise the open gives `ESTALE`, on which Linux walks the path again and gets a new inode if it can. Looking at every open would double the requests of all of them.

**Test.** `TestAnOpenOrAStatWithNoLookupIsNotStale`.

**Cost.** One more request for an open that is held up after its lookup. A bound file that has changed is read without the page cache.

**A regression.** An independent test of the fix found that `/proc/PID/exe` gave `ESTALE` after a rewrite. A running program's inode now keeps its bytes for readers, as it would on a local disk: `TestARunningProgramCanReadItselfAfterARewrite`.

**Another.** `/dev/stdin` gave `ESTALE` if its file had been rewritten since the shell opened it. One inode has one size and one cache, so the new open can have only the old bytes.
It now gets them if /proc shows that the caller has inherited a descriptor of the file, and has it bound nowhere: `TestAProgramCanOpenItsInputAgainAfterARewrite`. For a bound file they would be a wrong answer.

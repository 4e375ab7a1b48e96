# A copy of a link cannot be written

**Open. Found by** a review of the mount's links.

**How it showed.** A directory with a file and its `ln` was cloned. On a mount, the copy of the link gave `EPERM` to a writer for as long as the first file existed. No byte is lost.

**Cause.** The link's mark is an attribute, which a clone keeps. It names the source, and not the entry that it was given to.

**Argued, not built.** The committer cannot take marks off, since the clone of a directory touches none of its entries. The mark could name the link's own id,
but that follows from the version of its commit. So each `ln` would take a second commit, and marks would have a new form.

**Test.** `mount.TestACopyOfALinkCanBeWritten`, which is marked.

# A copy of a link could not be written

**Found by** a review of the mount's links.

**How it showed.** A directory with a file and its `ln` was cloned. On a mount, the copy of the link gave `EPERM` to a writer for as long as the first file existed. No byte was lost.

**Cause.** The link's mark is an attribute, which a clone keeps. It named the source, and not the entry that it was given to.

**Fix.** A second attribute has the link's own id, and the mark counts only where that is the entry's. The id follows from the version of the commit, so the committer fills it in (`Update.id_attr`).
We had argued that this took a second commit for each `ln`, and overlooked that. The committer cannot take marks off copies instead, since the clone of a directory touches none of its entries.

**Left.** A link that an earlier release made has no id, so its copies are still refused while the source exists. A link that is restored has a new id, and can be written.

**Test.** `mount.TestACopyOfALinkCanBeWritten`.

# A job that had won its file back was mixed with a later rewrite

**Found by** the [long random stories](../every-short-story.md).

**How it showed.** A job won its replaced output back. Another client then emptied and wrote the file in place, and the job's next save went into those bytes. The mix passed for whole.

**Cause.** A win recorded its writer as one that has no output, and an emptying marks only those that have.

**Fix.** The win leaves that fact as the writer has stated it. It costs nothing.

**Also.** A job whose append met a file that had been emptied gave up its output too. It now begins a new one.

**Test.** "a winner that is rewritten in place" and "a rotated job that appends, and is rewritten" in `mount.TestStoriesThatHaveBrokenAPromise`.

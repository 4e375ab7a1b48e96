# An unwritten scratch file stayed unfinished

**Found by** the [long random stories](../every-short-story.md).

**How it showed.** A file was made, unlinked on its mount and closed, with no write. It came back from the trash as unfinished.

**Cause.** A scratch file made no save at its release.

**Fix.** It is finished, unless it has bytes to drop. Then its empty item is indeed a part.

**Cost.** A commit and a second empty item. No later write waits for that.

**Test.** "a restored scratch file" in `mount.TestStoriesThatHaveBrokenAPromise`.

# The header of a closed output was changed in place

**Found by** the [exhaustive test](../every-short-story.md), and the mixes by reading.

**How it showed.** Two jobs wrote the same header. One added its body and closed, and the other then changed the header. The mix passed for whole, in the tree or later in the trash, and the closed output was whole nowhere.

**Cause.** A [rival](../rivals.md) may change the bytes that it has written itself. The other notices when it writes those again, which a closed one never does.

**Fix.** The entry already says how long the closed output is. Those bytes now count as the other's, so a change parts the two.

**Left.** The same change is made in place while the other is open (`TestStoryOfAHeaderThatARivalChanges`). Ranks make just those calls when one of them completes their header, and to part there would drop all the other ranks.

**Cost.** One of two ranks that changes their common header, after the first has closed and without reading it or locking, now gets `EIO`.

**Tests.** The stories of a closed output's header in `mount.TestWritersShareAFileUntilOneChangesAnothersBytes` and `mount.TestStoriesThatHaveBrokenAPromise`.

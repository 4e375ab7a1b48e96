# An abandoned edit left a winner's file unfinished

**Found by** the [exhaustive test](../every-short-story.md), and by seeds 910122 and 910153 of [the three mounts](../three-mounts.md).

**How it showed.** Two mounts had a file open. One wrote it, and then opened it with `O_TRUNC`. The other wrote over all of the former bytes, and so won the file back. It stayed unfinished for good.

**Cause.** The former content still had the first mount's record, and that mount finishes only the content that it has moved on to.

**Fix.** The successor tells who has moved on: its record there is not overtaken. If the win leaves no former byte, such writers come to rest.

**Left.** If some bytes are left, the file stays unfinished, and no call fails (`TestStoryOfAnAbandonedEditThatIsWonBack`, and for a mix of rivals `TestStoryOfALockerThatWinsAMixBack`). These mends were given up on a counter-example, and not built:

| mend | why not |
|---|---|
| Rest such writers at every win, or have a mount finish the contents that it has left. | Half of an output would pass for whole. |
| Fail the winner's `close`. | A writer that has closed a duplicate has left the successor too, and will yet finish. And a logger that wins its rotated log back would fail every `fsync`. |
| Let a rival keep its output after a lock, so that it wins with its own bytes alone. | After another holder's `ftruncate` it would bring old bytes back, and lose an update under a lock. |

**Cost.** A win looks at the extents that it does not overwrite, up to the first byte.

**Tests.** The abandoned edits in `mount.TestStoriesThatHaveBrokenAPromise`.

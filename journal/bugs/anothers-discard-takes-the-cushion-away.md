# Another's discard takes the cushion away

**Found by** an independent attempt to break [an earlier fix](cushion-outgrows-an-emptied-bucket.md).

**How it showed.** A token rewrote one file until the trash had filled the bucket. Meanwhile somebody else cloned a file, removed the clone and discarded that, which freed nothing. There was no cushion, and everybody was refused.

**Cause.** Whatever is discarded from the trash is taken off every token's count, a clone's bytes too. Only the count for the history is left, so the token must take longer than the history to fill the bucket.

**Still open.** The trash does not total its items by token, and to do so is a new format. These rules were weighed, and none was built:

| rule | why not |
|---|---|
| Take nothing off, and only bound the count by the size of the trash. | Beside others' large trash, a token whose own items have been discarded would keep its count for weeks. That is the earlier bug. |
| Take off each token's share of what is discarded. | The token that fills the trash has nearly all the share, so it loses nearly as much. |
| Take off what the collector deletes. | Others' routine garbage would hide the token likewise. |

**Test.** `.ci/scenarios/anothers-discard-takes-the-cushion-away`, which is expected to fail.

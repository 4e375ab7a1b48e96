# Another's discard takes the cushion away

**Found by** an independent attempt to break [an earlier fix](cushion-outgrows-an-emptied-bucket.md).

**How it showed.** A token rewrote one file until the trash had filled the bucket. Meanwhile somebody else cloned a file, removed the clone and discarded that, which freed nothing. There was no cushion, and everybody was refused.

**Cause.** Whatever is discarded from the trash is taken off every token's count, a clone's bytes too. Only the count for the history is left, so the token must take longer than the history to fill the bucket.

**Options.** The trash does not total its items by token.

| rule | why not |
|---|---|
| Take a discard off the count of the token that trashed the item. | That token could clear its count by discarding clones. |
| Take off each token's share of what is discarded. | The token that fills the trash has nearly all the share, so it loses nearly as much. |
| Take off what the collector deletes. | Others' routine garbage would hide the token likewise. |

**Fix.** Nothing is taken off. The count is bounded by what the whole trash still holds, and that bound falls with each discard, whoever makes it. A clone that is trashed and discarded adds and takes the same.

**Cost.** Beside others' large trash, a token whose own items have been discarded keeps its count until that fades. The cushion is then larger than it need be, but at most an eighth of the history and the trash. It errs towards keeping room.

**Test.** `.ci/scenarios/anothers-discard-takes-the-cushion-away`, and `server.TestTheCushionGoesWhenTheTrashIsEmptied` for the earlier bug.

# A follower's flags still emptied the trash of a tree from an older binary

**How it showed.** A tree was made by a binary that did not record its retention, with the default week of trash. After the upgrade, a follower started with `--trash 1s`, and the trash was emptied.

**Cause.** A server's flags only lengthen the tree's times, but any time is longer than none.

**Fix.** A tree that states no times counts as having the defaults. That holds for a collection too, which could come before the server's own commit, and went by its flags then.
And a flag for one time leaves the other unstated: stating the default had overruled the longer flag of the server on duty.

**What cannot be known.** Such a tree has no record of a longer flag until a server that has it has started with the new binary. So upgrade those servers first.

**Test.** `gc.TestAServersFlagsDoNotShortenATreeThatStatesNoRetention`, `TestAServerWithShortFlagsCollectsByTheUsualTimesWhileNoneAreStated` and `TestAFlagForHistoryStatesNoTimeForTheTrash`.

**Cost.** Such a tree whose servers all had shorter times keeps a day and a week after the upgrade, until `coppice gc --history` or `--trash` shortens them. `status` names the difference.

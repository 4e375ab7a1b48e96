# A token's open listings kept its next one out

**How it showed.** With the default limits, five walks of a tree with 64 MiB of recent changes were held open. A sixth, nested in them, failed as overloaded, and so did looking for a path in a trash of one item.
Jobs that share a token would have done that to each other for as long as their walks lasted.

**Cause.** The [charge for the tail](a-stalled-listing-keeps-its-tail.md) came before a listing had sent anything, and a listing of the trash paid it however short it was.

**Fix.** gRPC takes a call's first 64 KiB, or its first message, without waiting for the caller. So a listing is charged after its first page, and one of the trash after 32 KiB.
If it is refused then, the SDK resumes from its cursor, and gets further each time.
At first the items that a token is not told of counted towards the 32 KiB, so a project's token never got past a few hundred of other people's. They no longer count.

**Test.** `TestStalledCallsThatKeepATailAreRefusedAndStopNoOthers` in `engine/access`.

**Cost.** While a token is at that limit, its further listings get a page every 50 ms, and a server may rebuild their version for each. One of 11 MB took 4 s, and not 30 ms.
As after any break, the later pages do not name the writers of unfinished files, and a listing of the trash goes on in a later state.
A diff has no cursor, so one of several pages is still refused until there is room.

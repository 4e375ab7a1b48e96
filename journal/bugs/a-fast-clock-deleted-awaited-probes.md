# A server with a fast clock deleted probes that were awaited

**How it showed.** It was found by reading. A [start that rests on disks](../memos.md) waits, with no limit, for fresh probes to show. Each server's check of the store deletes listed probes that are an hour old.
If one deleted an awaited probe that the store listed but still hid, that server would never serve. The test shows the deletion; the wait was not run.

**Cause.** The age was this machine's time less the store's, and clocks are often wrong after a power cut.

**Fix.** Both times are the store's.

**Test.** `sockettest.TestProbesAreOldByTheStoresClock`.

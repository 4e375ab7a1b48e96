# A copy that the store never answered for stopped a start

**How it showed.** The GET of a commit of the tail, or of a pack of the catalog, hung or gave a 500 each time. No server started, though the spare was good.

**Cause.** Such a GET is repeated until its context ends, and the spare was read only after it.

**Fix.** While one copy goes unanswered, the other is asked for every 3 s. The first GET goes on meanwhile, so a slow read loses nothing.

**Test.** `commit.TestACopyThatIsNeverAnsweredDoesNotStopAStart`.

**Cost.** Up to four more GETs at a time, when reads take over 3 s. Each read of such an object takes 3 s.

# A slow delete outlasted the minute at another endpoint

**Found by** an independent test of 2802e2b1, of deletes and the clients.

**How it showed.** A client listed through one endpoint, and a result was moved over one of the keys. The client reached that key 65 s later, through another endpoint, which took the result.

**Cause.** Without the listing, only a move of the last minute was refused.

**Fix.** The minute is counted back from the delete's first removal (`Recent.earlier_ms`), on a mount too.

**Test.** "an unlisted arrival from just before" in `sweep.TestStories`.

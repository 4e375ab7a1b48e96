# No server could start behind a gateway that sends chunks

**Found by** an independent test against real stores.

**How it showed.** Writes were acknowledged, and after a restart the tree did not load.

**Cause.** A GET of a whole object was refused unless it had a `Content-Length`.

**Fix.** A chunked body is read up to the same bound. One that only the end of its connection delimits is still refused, since it may be cut short.

**Test.** `TestAnObjectMayComeInChunksIfItComesWhole`.

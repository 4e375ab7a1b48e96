# A proxy's own page for 404 stopped `init`, `recover` and `prune`

**Found by** an independent test of the operator's tools. [An earlier fix](gateways-404-passes-for-lost-data.md) had brought it in.

**How it showed.** Behind a proxy that puts its own page into every 404, those commands hung on a sound store.

**Cause.** A 404 to a GET without an error document counted as a passing failure, so a key that was rightly absent was asked for without end.

**Fix.** Such a 404 is settled by a listing of that key. A proxy whose store is away cannot give one.

**Test.** `TestAListingSettlesA404ThatHasAProxysPage` in `storage/objstore/sockettest`.

**Cost.** Behind such a proxy a miss takes two requests. A client cannot list, so for it a chunk that is really lost stays "unavailable" there.

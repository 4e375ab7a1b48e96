# A proxy's limit on bodies went unseen

**Found by** an independent test of the operator's tools.

**How it showed.** Behind a proxy that takes 1 MiB at most, as nginx does by default, `init` passed. No large file could be stored.

**Cause.** The probe sends 34 bytes.

**Fix.** For `init`, each member also puts an object of a chunk's size. The status 413 is now a lasting refusal.

A limit that is set later [is found once an upload meets it](status-misses-a-proxys-limit-on-bodies.md). To send so much in each routine probe would burden a thin link.

**Test.** `TestALimitOnBodiesIsFound` in `storage/objstore/sockettest`.

**Cost.** `init` takes up to 3 s longer.

# A proxy's 404 passed for lost data

**Found by** an independent test against real stores.

**How it showed.** While the store was away its proxy answered 404, and `fsck` named sound files as damaged.

**Cause.** Every 404 without a code meant "missing". Only the answer to a HEAD lacks one.

**Fix.** To a GET, such a 404 is a passing failure.

**Test.** `TestAProxysPlain404DoesNotSayThatAnObjectIsMissing`.

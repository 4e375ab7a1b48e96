# An endpoint that named its usual port spoiled every signed URL

**Found by** an independent test against real stores.

**How it showed.** `init` refused a sound store at `http://HOST:80`.

**Cause.** The signer leaves that port out, and the URL kept it.

**Fix.** `endpoint.locate` drops it.

**Test.** `TestASignedURLLeavesOutTheUsualPort`.

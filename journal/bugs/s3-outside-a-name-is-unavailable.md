# A key outside a directory's name got 503 for good

**Found by** an independent test of the connectors.

**How it showed.** Clients kept trying again. A listing of the bucket at that name showed such keys.

**Cause.** Every `EXPIRED` became a 503, and a listing went by the version's number.

**Fix.** Such a key, and a listing above the named directory, get 403 `AccessDenied` with the reason.

**Test.** `s3api.TestWhatIsOutsideADirectorysNameIsRefusedForGood`.

**Cost.** One more read for the first page of a listing of a version.

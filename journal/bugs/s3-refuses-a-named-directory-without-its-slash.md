# A named directory without its slash was called another directory

**Found by** an independent test of the fixes to expiry and S3.

**How it showed.** At a name of `/runs/42`, a listing of the prefix `42` got 403, "Only another directory is kept".

**Cause.** That prefix is a listing of the directory above, since it would take in `420` too.

**Fix.** The refusal stays, because an answer could lack such keys. The error and the manual now say what to ask for.

**Test.** `s3api.TestWhatIsOutsideADirectorysNameIsRefusedForGood`.

**Cost.** None.

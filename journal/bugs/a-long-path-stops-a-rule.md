# A path that was too long stopped a rule of expiry

**Found by** following a lead of an independent test of deletes.

**How it showed.** A move put an old entry beyond the limit of 64 KiB for a path, beside a young one. Every pass then failed, and made no note, so nothing newer would ever expire.

**Cause.** The removal of that entry was refused as invalid.

**Fix.** The search passes over it. It goes with a directory above, once that is all old.

**Test.** `gc.TestAPathThatIsTooLongStopsNoRule`.

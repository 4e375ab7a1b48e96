# A lock stores whatever unknown fields its ranges carry

**How it showed.** A read-only token put 3 MiB in the catalog with each shared lock, under no quota.

**Cause.** Protobuf keeps the fields that it does not know, and a lock's ranges are stored as they came.

**Fix.** `commit.Check` drops the unknown fields of the whole write. So they take no room in the committer's queue either.

**Test.** `TestALockStoresNothingButItsRanges` in `engine/access`.

**Cost.** One walk over each write, by reflection, on the server that receives it.

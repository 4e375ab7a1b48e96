# An import from SeaweedFS brought back deleted objects

**Found by** an independent test against real stores.

**How it showed.** In a bucket whose versioning was turned on late, a deleted object was imported, and an overwritten one stopped the import.

**Cause.** SeaweedFS calls a key's null version the latest, beside its real one.

**Fix.** A null version is dropped if its key has another latest row, on that page or the one before.

**Test.** `TestANullVersionIsNotTheLatestBesideAnother`.

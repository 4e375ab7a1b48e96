# A writer read other bytes in place of undone ones

**Found by** a reading of earlier fixes.

**How it showed.** A handle whose base a recovery had undone read the newest file instead.

**Cause.** That had the same generation, since a recovery gives those out again.

**Fix.** The read fails as expired.

**Cost.** One lookup, when a base has expired.

**Test.** `mount.TestAWriterReadsNoOtherBytesInPlaceOfThoseThatARecoveryHasUndone`.

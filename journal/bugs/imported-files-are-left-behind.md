# After a move to another endpoint no imported file could be read, and `fsck` was silent

**How it showed.** Every step of the procedure succeeded, and `fsck --data` said "damaged 0".

**Cause.** A reference names no endpoint. The procedure did not say to copy those objects, and `fsck` passed over references without a word.

**Fix.** The procedure, the help and the output of `relocate` say so. `fsck` says how many references it has not checked.

**Test.** `cli.TestFsckSaysThatItHasNotCheckedImportedObjects` and `cli.TestRelocateTakesOnlyAWholeCopy`.

**Cost.** One field in the protocol.

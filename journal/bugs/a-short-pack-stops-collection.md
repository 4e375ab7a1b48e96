# A truncated pack stopped collections and backups, while `fsck` found nothing

**How it showed.** A pack of small files lost its second half, and the lost files were removed. Every collection and backup still failed.

**Cause.** Compaction and the backup wanted the size that the catalog has, whether or not anything needed the lost bytes.

**Fix.** Compaction takes a short pack whose live blocks match their hashes, and copies what is there. A backup sets such a pack aside, and counts only damaged
blocks.

**Test.** `cli.TestATreeThatFsckPassesCanBeCollectedAndBackedUp`.

**Cost.** Nothing.

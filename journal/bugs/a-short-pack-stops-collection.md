# A truncated pack stopped collections and backups, while `fsck` found nothing

**How it showed.** A pack of small files lost its second half, and the lost files were removed. Every collection and backup still failed.

**Cause.** Compaction and the backup wanted the size that the catalog has, whether or not anything needed the lost bytes.

**Fix.** Compaction takes a short pack whose live blocks match their hashes, and copies what is there. A backup sets such a pack aside, and counts only damaged
blocks.

A trace still failed at a truncated pack that compaction had written, since it asked for a range that ended with the lost bytes. It now reads what is there.

**Test.** `cli.TestATreeThatFsckPassesCanBeCollectedAndBackedUp` and `gc.TestACopyThatHasLostOnlyDeadDirectoriesStopsNoCollection`.

**Cost.** Nothing.

# A repair could spoil a pack, and could not find a block that compaction had moved

**How it showed.** `fsck --repair-from` overwrote a pack with a copy that had rotted, and sound files were lost. And a file that was damaged before its pack was
compacted could not be repaired, though a backup had it.

**Cause.** A repair replaced whole objects by key. A pack has no hash of its own, and compaction gives a block a new key.

**Fix.** A finding names its block. The repair looks for that block under the present key, where it was first written, and where each backup's own catalog has
it. It replaces only those bytes, and only by ones that match the hash. Where the pack has no bytes at all, it takes those of the backups' copy, which the next
check judges.

**Test.** `backup.TestARepairFromADamagedBackupDestroysNothing`, `backup.TestARepairFindsABlockThatCompactionHasMoved` and
`backup.TestARepairBringsBackAMissingPack`.

**Cost.** Three fields in the protocol. A repair may load each backup's catalog.

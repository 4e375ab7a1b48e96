# A backup of a damaged tree spoiled the later backups of the mended one

**How it showed.** A directory's block and a file's block beneath it were damaged, and a backup was taken. Both packs were put back. The next backup exited 0, and its file was damaged.

**Cause.** The check could not reach the file's block, so its pack passed for sound, and was copied under its own key. Later backups skip a key that is there.

**Fix.** If any node is damaged, each pack that the place does not have yet is set aside, under a key that belongs to that backup alone.

**Test.** `backup.TestDamageBeneathDamageSpoilsNoLaterBackup`.

**Cost.** While a directory is damaged, each backup copies again the packs that were written since the last backup of a sound tree. Chunks are shared as before.

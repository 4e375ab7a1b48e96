# An idle writer brought a private file's bytes to its old path

**Found by** an independent attempt to break the homes.

**How it showed.** An open file was restored to a private directory, written there and removed. Its first writer's close put those bytes in the trash under the public path.

**Cause.** The item took its bytes from the newest home, and its path from before the restore.

**Fix.** A home always has the path at which the tree had it last. One that was only restored elsewhere and removed again is not followed.

**Cost.** None.

**Test.** `mount.TestAnIdleWriterBringsNoLaterBytesToItsFormerPath`.

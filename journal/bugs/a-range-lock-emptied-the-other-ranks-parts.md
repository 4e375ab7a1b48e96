# The lock of a range emptied the other ranks' parts

**Found by** an independent attempt to break the mends of the mount.

**How it showed.** Three ranks on three mounts opened one file with `O_TRUNC`, and each locked and wrote its own range. In 8 runs of 12 a part went to the trash, and its `close` gave `ESTALE`. At 2802e2b1 all 12 files were right.

**Cause.** The first write after such a lock [emptied the file again](../emptiers-that-lock.md) if it seemed empty. But the lock of a range keeps nobody from the rest.

**Mend.** Under such a lock nothing is emptied. The file has every part, and stays unfinished if another mount was writing it, since two jobs that lock one byte make the same calls.

**Tests.** "ranks that empty the file and lock their parts" and the two cases after it, in `mount.TestTheLastToEmptyAFileOwnsIt`.

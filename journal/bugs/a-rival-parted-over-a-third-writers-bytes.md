# A rival parted over a third writer's bytes

**Found by** an independent attempt to break the rule of [rivals](../rivals.md).

**How it showed.** Two mounts emptied a file, and a third only opened and wrote it. One of the two overwrote a byte of the third's. It parted, and its `close` failed.

**Cause.** The entry does not say who wrote what, so all unseen bytes counted as the rival's.

**Fix.** While at most one rival has written the file, the entry names that one, and its saves are not compared.

**Left.** Once two rivals and a third have all written, nothing tells their bytes apart, short of a list without a bound in the entry. The writer then parts, which keeps all bytes and passes no mix for whole.

**Cost.** A rival whose first save parts is refused once more.

**Test.** "the bytes of a third writer" in `mount.TestWritersShareAFileUntilOneChangesAnothersBytes`.

# `posix_fallocate` zeroed another mount's bytes

**Found by** trying other file systems' public bug reports.

**How it showed.** Two ranks on two mounts reserved one file of 2 MiB, wrote a half each, and closed. No call failed, and 256 bytes of the first half were zero: one in each 4 KiB.

**Cause.** The mount refused `fallocate`, so glibc wrote a zero to each block. The second mount saved its zeros last. [An earlier fix](preallocating-rank-loses-its-part.md) had only kept such zeros from making rivals.

**Fix.** The mount serves the call, and saves it with the next writes as `Edit.extend`: "at least this long", which the committer resolves against the size that the file has by then.
It becomes an ordinary change of size, or nothing, so the stored format is the same. A truncation would not do: it cuts off what another mount has written beyond it.

**Other refusals that libraries imitate,** by reading, and not by trial:

| refused | the imitation | harm |
|---|---|---|
| punching a hole, zeroing a range | It writes zeros, or leaves the bytes as they are. | None: that is what was asked. To serve these would take holes among the unsaved writes, or a commit for each call, so they stay refused. |
| `FICLONE`, a short `copy_file_range` | It reads and writes. | None. |
| `SEEK_HOLE`, `SEEK_DATA` | Linux calls the whole file data. | Holes are copied as zeros. |
| `O_TMPFILE` | It makes a file and unlinks it. | An empty item in the trash. |
| `RENAME_EXCHANGE` | Three renames. | Not atomic, as on NFS. |

Only `posix_fallocate` writes where its caller had asked for no change.

**Tests.** `mount.TestReservingRoomKeepsWhatAnotherMountWrites`, and the others in `allocate_test.go`.

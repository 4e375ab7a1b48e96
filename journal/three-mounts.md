# Three mounts against a local directory

`internal/lab/twins` has three programs use three mounts, and their twins one tmpfs. It compares every result.

## Choices

- **Calls go in lock step.** The outside check already races clients and searches for an order. Here Linux itself is the model, of locks, descriptors,
  mappings and errors, so little has to be written down. The races that remain are the ones that matter for leases: between a call that has returned, and
  what the mount still has to do for it.
- **The local directory is a tmpfs of its own,** which reuses no inode number. So the number identifies a file, and checks the mounts' numbers too.
- **The stall is placed, and not drawn.** Random stops found no stale answer in 170,780 [where a placed one found 2,646](read-leases.md). The mount stops itself
  between its look at its lease and its reply. Its network is held up as well, since otherwise the recall is already in its socket when it wakes, and races with
  the next lookup. The probe is `open(O_PATH)`, since a `stat` would ask a server and be put right.

Four planted bugs are each caught by a fixed sequence of its steps, in under 15 s: no recall, a lease that never lapses, no asking, and names that the kernel
keeps for a second which a recall waits out. That last one is the design that a stall before a reply breaks.

## What it found

Seven and then eleven of 36 seeds failed at first. The model took all descriptors of a file on one mount to see each other's writes at once. They do not, if
another client has moved or changed the file between their opens, since the kernel then has two inodes:

| through the older inode | what differed |
|---|---|
| a mapping | Its stores did not show in the newer descriptor before a sync. It gave `SIGBUS` where the newer had extended the file. |
| a read-only descriptor | It kept its bytes. |
| an appender, after an `O_TRUNC` elsewhere | Its bytes did not show in `stat` before they were saved, and landed after a later truncation. |

One inode for both names would mend the case of a move. But Linux takes a rename between two names of one inode for done, so two mounts that race to rename a file
could both win. One inode for both versions would change a reader's bytes. So **the model was narrowed, and the mount was not mended:** such descriptors are held to
close-to-open, as on two mounts. It is a known issue, with a marked test. The case of the read-only descriptor could be mended in part.

One of those first seeds found a file unfinished in a version that was named just after its last `munmap`. It did not recur, so the cause is not proven. A
write-back of a mapped page keeps its handle as a read-ahead does, and the drain waited only for reads. It now waits for both.

Seeds 1000–1095 then passed. Of 5000–5299, three failed:

| seed | what happened | what was done |
|---|---|---|
| 5251 | A file grew through its former name, and a mapping by its new name gave `SIGBUS` even after a lock. | The mount was mended. |
| 5100 | An appender from before a truncation elsewhere stayed apart from later descriptors, even after a lock. | The model was narrowed: this is the limit above. |
| 5027 | Two mounts began one empty file. One's unsaved bytes did not show in a descriptor that it opened next, since their save might replace the other's file as a whole. | The model was narrowed. Saving at that lookup would mend it, but would make `ls -l` decide such a conflict. |

With those changes, seeds 7000–7299 all passed, at about 480 steps each.

## A rename from a working directory that was moved elsewhere

Another mount moves `/parent/work` to `/work`. A program that has stayed in it renames `/parent` to `./x`, and gets `EINVAL`. The kernel still has `work` under `parent`,
and refuses before it asks the mount. These remedies were argued from how Linux's `lock_rename` and `d_splice_alias` work, and not built:

| remedy | why not |
|---|---|
| Invalidate the old name at the recall. | That unhashes the entry, and leaves it its parent. |
| Have the mount look the new path up, so that the kernel moves the entry. | It can only follow the commit, and so races with the rename. It fails while any rename on that mount holds the lock. |
| Give `parent` a new inode once something beneath it may have moved. | That breaks `getcwd` and detaches mounts for all else beneath it, and does not help a path that starts from a descriptor. |

The last was [tried later](directories-in-the-kernel.md). So it is a limit of Linux, with a marked test. The call fails and changes nothing. The random test leaves out just those renames that mix an absolute path with one
from such a working directory.

## Writes after another mount's removal or truncation

The test used to leave these out. It now makes them. A write after a truncation may bring the writer's own file back, which a local disk never does.
So that file is then closed, checked to be the write on top of just one of its earlier states, and removed.

The first 140 or so seeds met three differences. One was a lock beside an unlocked writer of replaced bytes, which is refused with `ESTALE` by design.
Two were [rivals that parted](rivals.md), one of them over a third writer's bytes, which is a marked bug. A rival's stale write now gets the same check as one after a truncation.
Six of the next 300 failed by two mistakes of the new step itself, which closed files on a stopped mount, and missed the state that a child's last write had left.

## Writes that have no twin

After another mount's truncation, or over a rival's bytes, a write need not do what it does locally. The file must then be exactly what that write makes of a state that its mount had, and what it displaced must be in the trash.
It must be whole, unless a close on that mount has failed for a hole. The first such check passed any file with that write and otherwise holes, as an independent review showed.

## Mappings and locks through outages

Those are left to two random tests in the package `mount`, `TestRandomWritesThroughAMappingOutlastOutagesAndLostLocks` and `TestRandomUpdatesUnderALockOutlastOutagesAndLostLocks`.
In the second, calls either wait through an outage or fail as they do with `--timeout`. Each fix was taken out in turn:

| without | seeds that fail, of 12 |
|---|---|
| holding a write-back beside a save in doubt | 4 of the first |
| taking a write-back after a lost lock | 3 of the first |
| collecting mapped pages at an unlock | 5 of the second |
| setting aside what an unlock could not save | 6 of the second |
| settling other failed saves at an unlock | 3 of the second |
| setting all files aside after a lost lock | 4 of the second |

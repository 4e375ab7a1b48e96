# Attacking announcements

This was an independent attempt to break [vouching](announcements-built.md), on real processes. It found no stale answer, one stall, and one cost.

## The check

Three mounts (plain, `--allow-other`, and that with `--kernel-names`) reached three servers through a proxy that added 200 or 300 ms to a round trip, so the term grew to 1.6 s at most.
One walked a fresh tree once. Another client, or that mount itself, then displaced a directory there. As soon as that returned, the mount had to agree with a `--no-leases` mount on three directories' inodes, modes and owners.

The routes were `mv`, `rm -r`, `rmdir`, `chmod`, `chown -R`, `restore`, `sync --delete`, a task, an old directory moved through a young one, and a young one moved over an old one.

| faults | rounds | of which vouched for | wrong |
|---|---|---|---|
| committer killed or paused, mount stopped, mounts cut off | 467 | 433 | 0 |
| committers of 2802e2b1 and new ones in turn, with a mount of 2802e2b1 writing | 592 | 245 | 0 |
| that, with pauses, stops and cuts, under `replicated` | 464 | 173 | 0 |
| `recover` under live mounts, and five failovers in a row | 240 | 212 | 0 |
| the crowd comes and goes, with kills and cuts | 529 | 209 | 0 |
| none, at the age at which a directory comes to be guarded | 385 | 120 | 0 |
| none, with the planted bug `skip-term` | 86 | 61 | 22, and 33 calls failed |

The first runs proved little, and are left out: mounts had learned the servers' own addresses, and gone around the proxy. It had to rewrite those.

## What was found

- **`chown -R` of a deep tree held the commit loop.** For 500 directories at up to depth 400 it took 7.7 s of CPU, against 0.07 s without vouching. Each step looked up each of its ancestors from the root, to find its area. With one descent it takes 0.14 s.
- **Files' renames wait behind an announced move.** Linux makes one rename between directories at a time in a mount. While one process moved old directories, another's rename of a file took about 125 ms, against 3. With a term of 1.6 s and two dozen threads, three renames took up to a minute. This is not mended.

## What else held

- In a full bucket, old directories were removed in 0.3 s, and writes resumed.
- A move past a dead holder took 4.1 s, and 5.4 s through failovers in a row, with and without vouching. With PUTs of 2.5 s it took two commits in place of one.
- No byte that a limited token's mount was sent had a name that it may not read.
- `fsck` of both releases found every tree sound.

## What was not tried

S3, imports, quotas, the trash, expiry and `discard` were not raced against a term. By the code, all their writes pass the same check.
Nor were a frozen clock, a restore from a backup under live mounts, a damaged catalog, a full tail, the hostile store, or 32 mounts and more.

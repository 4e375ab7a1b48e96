# The whole check, at format 8

A tester who wrote none of the code held it to [the promises](../docs/design/promises.md), and read the rewritten manual against the former one.
**No run showed a lost write or a wrong answer.** One scenario failed, by a mistake of the check. The machine was shared, and its load was mostly between 60 and 170.
Between the two commits below, the product gained only two refusals of `restore` and `trash restore`.

## The outside check

| commit | seed; rule | scenarios | result |
|---|---|---|---|
| 7662b652 | 520101; `stored` | the 15 standard ones | All passed. |
| 7662b652 | 520202; `replicated` | `clients`, `outage`, `hidden`, `stalls` | Stopped after 100 s to relieve the machine, with no violation so far. |
| 7662b652 for 8, 1d031e59 for 7 | 520202; `replicated` | the 15 standard ones | All passed. |
| 7662b652 | 520303; `stored` | `leased` and `kernel-names`, with `--allow-other` added to every mount | Both passed. |
| 7662b652 | 520101; `stored` | `slow-deletes`, without its races with fsspec | Passed. |
| 1d031e59 | 520101; `stored` | 44 other further ones | 43 passed, and `discard` **failed**. |
| 5a89e718 | 520101; `stored` | `discard` | **Failed** in the same way. |
| 1d031e59, with the check corrected | 520101; `stored` | `discard` | Passed. |

Not run: `backups`, `follow`, `imports`, `tasks`, `no-timeout`, `slow-store`, `pile`, `deep` and `short`. No further scenario ran on a second seed, and only `lost-disks` under `replicated`.

**`discard`** damages a directory by flipping a bit in the largest new pack. That pack also held the last five writes of the round before, and the bit hit those.
They were rightly called corrupt, and a discard of the sound directory rightly changed nothing. The check reported both, as P69 and P39. Each round now begins after a checkpoint, and no verdict has changed.

## What no load covered

No load uses `--allow-other`, and none is made for fetching ahead. So a recorder, which is not in the repository, ran four such mounts on the `hostile` store at 7662b652.
Directories changed their owners, were shut and opened to a stranger, and were replaced, at intervals from 50 ms to 13 s. Environments of large files were read while their files were replaced.
Each look had to show a state that held during its call. A directory's mtime had to show its own mount's create at once, and another's after 1.05 s.

| seed | faults | looks | wrong |
|---|---|---|---|
| 520404 | 22: servers killed and paused, mounts paused, caches spoiled | 189,000, beside 5,104 changes | 0 |
| 520405 | none, but the planted bug `skip-recall` | 28,000 | 5,614, errors included |

It did not count how many reads were served by fetching ahead.

**Still in no record:** what the list of promises has in brackets; `import` that is cut off (P4); `backup --follow` (P68); the bound on memory with a huge directory (P75);
the command line's new forms, the console, erasure, and the times in [what faults cost](../docs/operate/faults.md). Nothing ran on another kernel, or lost power.

## Reproductions and old formats

Of 251 reproductions of earlier bugs, 236 were right at their first run. The other 15:

| how many | cause | then |
|---|---|---|
| 7 | [New rules have outdated them](outdated-reproductions.md). | Their changed forms were not run. |
| 3 | They need file handles or an export by NFS, which a mount now refuses. | The one control that was run, on a local disk, is right. |
| 3 | Their cluster did not start, one of them twice. Their proxy reads `/proc/net/tcp` for each connection, and that had 67,000 rows. | Right in a network namespace of their own. |
| 1 | Go's cache lost files while it was built. | Right. |
| 1 | The manual's new table of damage no longer said that a damaged list of chunks can stop collection. | Right, with the table mended. |

The rewrite had made three more sentences too strong, and they are mended: which timed-out saves a mount sends again, which write bits it heeds, and the assumption that `fsync` is honest.

The tests of `internal/lab/formats` passed at 1d031e59: trees of formats 3 to 8, and their backups and kept saves. The examples of b2cf8374 are unchanged, and its scripts for the command line have only gained lines.

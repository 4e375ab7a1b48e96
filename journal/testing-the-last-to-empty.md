# Testing "the last to empty a file owns it" from outside

[The rule](last-to-empty.md) was tried on three real mounts and the SDK's `Writer`, by somebody who had not written it.

| what was tried | result |
|---|---|
| 27 orders of two to four writers, with 10 bytes, and 12 of them with 5,000: ranks, reruns, moves, removals, locks, mappings, `fallocate`, `copy_file_range` | [One bug](bugs/a-second-emptying-let-a-part-pass-for-whole.md), and the limits below. |
| 811 duplicate jobs and appends beside `copytruncate`, in two runs, of which one had the hostile store. Servers were killed and stopped, mounts killed and frozen, and a file removed and restored. Each call was recorded, and checked against the tree and every item of the trash. | No confirmed byte was lost, no two jobs mixed, no line doubled, and no part whole. All 178 closes with `ESTALE` had their bytes in the trash. |
| Six counters under locks with five writers each; SQLite with three kinds of journal; `vim`; `cp` and `rsync --inplace` against each other | Right. |
| Six kept saves with a `chmod` and a `chown`, after another's | None widened a mode or changed an owner. |
| 19 kept saves and a backup of b2cf8374, with rivals and dead writers | The backup opened as it had been. Every kept byte came to the tree or the trash. |
| `fallocate` on three mounts, a write beside a mapping, ten races of `XATTR_CREATE`, one inode across a move | Right. |

## Limits that it found

- **Two jobs that open with `O_TRUNC` and then lock are mixed,** as on a local disk and at b2cf8374. The lock takes the earlier one on to the later one's content.
  It makes the same calls as `exec 9>lock; flock 9; echo $$ >&9` does when it has waited.
- **That script's holder gets `ESTALE`** if a waiter opens the file before the holder has unlocked it. At b2cf8374 it did not.
- **Holes are not noticed once the emptied file has been closed.** To keep the mark on an empty file would fail the next sparse writer of any log or lock file.
- **A kept save of b2cf8374 goes to the trash** if it is of an output that another mount has written since, and leaves the tree's file unfinished. Its record cannot tell a rank from a rival.

## A second attempt at the jobs that lock after they empty

Both orders mix. After `a1 trunc; b1 trunc`, if `b1` locks and writes "PQ" and then `a1` locks and writes "A", the file is "AQ". If `a1` goes first with "AB", it is "PB".

| rule | verdict |
|---|---|
| A lock does not take along a descriptor that has emptied a former content: its writes fail. | Built, in two lines. It gives "PQ" and "P". But a waiter's `echo $$ >&9` gets `ESTALE`, three cases of `TestTheLastToEmptyAFileOwnsIt` fail, and the oracle of the stories reports a needless failure. |
| The same, only if the new content has bytes. | Not built. It misses the second order, and still fails that script. |
| Such a descriptor empties the file again before its first write under the lock. | Not built. It would mend both orders and keep the script. But ranks that lock their own ranges, or loggers that lock and seek to the end, would send the others' closed work to the trash, and no call would fail. |

The script, the ranks and the duplicate jobs make the same calls, and each needs another answer. So the limit stays.

## The oracles

Those of `lab/onefile`, `lab/twins` and `lab/promises` were read against the rule. Two were made stricter:
the twins had stopped demanding a whole file after a cut, and `Holed` did not follow a second emptying.
Of 1,300 long stories, one (seed 1228) left a removed file unfinished after its last close, with all its bytes. It is not mended: see `mount.TestStoryOfARemovedFileThatALockerEmpties`.
The locker's emptying parts it from the shared home, but an empty file makes no item, so it gets no home of its own. Its next save sends the emptying as an old edit, and so starts from
a version in which the other mount was still writing. To ignore that writer would also let a rank's part with holes pass for whole, after an emptying that was overtaken.

A wrong guess: in a third run the servers vanished without a word. The shell that had started them had ended while they were stopped, so they got `SIGHUP`.

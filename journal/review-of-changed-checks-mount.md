# An independent review of the mount's changed checks

It covers what changed after 2802e2b1 for [emptiers that lock](emptiers-that-lock.md), [one open file](one-open-file.md) and [lost locks](lost-locks.md).

| check | change | verdict |
|---|---|---|
| `lab/onefile` | A sync may give `ESTALE` after an emptying. A file may be unfinished after a lock has crossed, or if it ends before a rank's byte. | Sound, and two checks are new. But any crossing excuses an unfinished file, so it cannot see a needless mark. |
| `lab/twins` | The same. A removal is repeated while a killed mount's lease lasts. | Sound, with the same blind spot. The repeat is bounded, and only for a killed writer. |
| The committer's model of saves | A file with a zero byte, or a short one, may be unfinished after an emptying. | As strict as before against a part that passes for whole. It no longer shows every needless mark. More seeds [found a bug](bugs/an-item-forgot-its-writers-own-copy.md). |
| `TestTheLastToEmptyAFileOwnsIt` | Five stories expect the new results, and one survivor is longer. | Sound. It settles after each step, which hid [a needless mark](bugs/a-closed-job-counted-as-a-lockers-rival.md), and it locked no ranges. |
| `TestOfJobsThatTruncateOneEmptyFile…` | Only the survivor syncs. | Sound. A story has the displaced job's sync. |
| `TestALostLockFencesEveryUser` | Every user gets `EIO`. | Stricter. |
| `TestAnInputThatIsOpenedAgainAfterARewriteIsRefused` | `ESTALE` in place of old bytes. | Sound. The descriptor must still read its own. |
| Tests of a spool that refuses | A plain file takes the directory's place. | As strict. |
| The random test of locks | An outage ends after 10 s. | Its assertions are the same. |
| The test of a directory's owners | New. | It fails without its mend. |
| `TestTheTimerSavesWhatAMappingHasChanged` | New. | It fails without the timer. It would pass if the helper synced nothing, since it waits for longer than Linux does. |

The mount's new tests passed two or three times each under the race detector, on five overloaded cores.

## What held, on real processes

- New servers replayed a log of 2802e2b1 with 18 displaced writers and their marks. The listing, the trash's list and every file's bytes were the same, and `fsck` found nothing.
- `mount --take-over` from 2802e2b1 worked, and so did one back to it. A lock, a waiter, a mapping, unsaved bytes, a removed file and displaced writers all went on.
- 72 sparse reruns on alternating mounts stayed whole, by `O_TRUNC`, by `ftruncate`, under a lock and in two steps. So did a short rewrite over a dense job, a counter under `flock`, and records that lockers added to the end.

## What did not

Jobs that empty, lock, overwrite all and unlock left a complete file unfinished. That is mended if the last holder has closed it. [The lock of a range](bugs/a-range-lock-emptied-the-other-ranks-parts.md) sent other ranks' parts to the trash.

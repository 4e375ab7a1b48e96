# Six changes that eased the outside check

Each followed a failing run, or a change of design. They were reviewed by someone who had written none of them.
The rule is that of [the earlier reviews](fault-test-review.md): a check gets its strictness back unless it was wrong.
[Only two had had a second reader](independent-check.md): 6cdc2237 came of a review of one part of caa20792, and bc8ef835 of a review of 692e754b.

| commit | what it eased | was it as strict? | now |
|---|---|---|---|
| caa20792 | The longest append is 1,020 KiB, not 1 MiB. | No. The limit is Linux's, P45 states it, and `TestAnAppendOfAMebibyteArrivesWhole` is marked. But a longer append must still arrive once, and none was sent any more. | `split-appends` sends 1 MiB again. It may be cut where Linux cuts it, and nowhere else. That it arrives whole is still not demanded. |
| caa20792 | A kept save excuses a job's output, even if its record goes while the files are read. | No. A record that was dropped just then passed for a save. | The files are then read again, with no such excuse. |
| caa20792 | `resave` is repeated, and may find its record gone. `failed-saves` holds a lock. | Yes. The bytes are judged as before, and a save without a lock gained a demand. | unchanged |
| 6cdc2237 | An output may be unfinished while its mount is out of reach. | It is stricter than caa20792, but not as strict as the check before both. P38 has that condition. But the file could stay unfinished for good. | It must be whole 20 s after the faults, unless its mount has died or it went to the trash. If faults go on for two minutes there is no verdict. |
| f51fd060 | In `quiet`, a listing may give `ESTALE` during a removal. | No. The guide allows that for the removed directory. It also passed for the parent of a clone's target, during a mount's own edit, and after any change that failed. | Only for a directory that the change removes, in a listing that overlaps it. |
| 692e754b | Four excuses in `jobs` and `tasks`. | Yes, since bc8ef835. Each old demand was wrong, and each excuse needs evidence of its cause. | unchanged |
| 83fff6a5 | A moved task may need `--force`. d2585e22 and 862acb1e added exit 8. | No. Any conflict passed once the task was older than the history, though the move might still be in it. `--force` also hid a conflict for work that had landed. | The refusal must give that reason, and the servers must call the version before the move expired. A conflict for published work is a violation. |
| 5659a62b | `thin-link` has 22.5 s, not 11.2. | It demands the same 70% of the link. The old time cannot return, since two copies take 15.7 s. But nothing showed that two were sent, and one could have gone at 35%. | Every commit must then have both copies in the bucket. |

`waits` had lost a case too. After bfbad49c and 3351efcd, every call that waited in a lookup got a signal. Each is now also made with none, and the size that `stat` gives is judged.
P101 has the new scenario `private-successors`.

## All the runs

The machine was busy, with a load of about 100. The seed was 5701, but for the last row.

| scenario | code | result |
|---|---|---|
| `private-successors` | as it is, and 2b84dc28, which has the guard too | Both passed. |
| `private-successors` | `api.Opened.Follows` always says yes | Failed, as it should: 18 reads and 54 changes of a private file, in 126 cases. |
| `waits`, `split-appends` | as it is | Both passed. |
| `waits`, stopped after its second outage | A lookup that has had no signal gives up after 20 s. | Failed, as it should: P50 five times, all in the new cases. |
| `thin-link` | as it is | **Failed twice, by mistakes in the new demand.** It took an epoch's record for a commit. Then it missed a copy while collection was deleting the log. So the history there is now an hour; the first collection had come after the timed burst. Then it passed. Each burst took 18 s. |
| `collector`, load `tasks` | as it is | Passed, with no old move. With every task moved, killed and published 8 s late it passed too, and three took `--force`. |
| `clients`, loads `jobs` and `quiet` | as it is | Passed. |
| `stalls`, loads `jobs`, `quiet`, `tasks` and `appends`, seed 5702 | as it is | Passed. Three jobs had their files read again. |

**Not shown.** None of the narrowed excuses has been seen to fail on a planted bug. No job in these runs was unfinished while its mount was away, so that new demand has not been exercised.
The three changes to the model of `internal/lab/twins` were not reviewed.

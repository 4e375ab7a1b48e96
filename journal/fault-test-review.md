# Four commits that eased the fault tests

Each of these made a fault test smaller or more patient, in passing. They were reviewed by someone who had not written them.
The rule is that a test gets its strictness back unless it was wrong.

| commit | what it eased | verdict |
|---|---|---|
| 320ed34 | 250 schedules for 300, and 25 for 30 under `-race`. | A plain loss. Restored (be2c29b). |
| 320ed34 | After the power cut, `fsck` moved from after the first new write to before it. | It gained one view and lost another. It now runs at both times, within the same time limit (be2c29b). |
| f6da9bc | Rounds of 60 actions a client, for 100. | A loss: a round's directory has less history. Restored (be2c29b). |
| f6da9bc | Clients share a round's actions, and the next round does not wait for one that is stuck. | No loss. Every call is still checked, and a round that cannot finish is still a violation. More is sent during a fault than before. |
| f6da9bc | Torture's time limit became a flag. | No loss. The default is the old two minutes, and the only test that sets it shortens it. |
| f6da9bc | The planted "skip the re-check" was replaced by a coarser bug, after torture had missed it. | A loss: it made the checker look better. The subtle one is back beside it, as `drop-preconditions` (4a39dcc). 5 of 191 schedules caught it, and `.ci/planted` demands a catch. |
| f6da9bc | The planted "take a 404 for empty" returns its code in an `api.Error`. | No loss. It is the same wrong answer. |
| ef8b1e7 | A schedule removes at most one member, once. | Too broad; see below. |
| 8fc7176 | `torture attach` gives `fsck` 30 s to see an object, not 5. | No loss; see below. |

**Removing members.** The failure behind ef8b1e7 was the test's own: it removed two members of three and then emptied the last disk, which no register
survives. But the cure also ruled out five members going to three, two changes at once, and a lone member whose disk is sound.
Now any number may be removed, except that a schedule which spoils a disk keeps two (be2c29b). Two removals in one schedule are rare, so we raised that fault's weight
from 2 to 60 for one run: 1,000 schedules with 1,675 removals attempted, up to 14 in one, all passed.

**The wait of `fsck`.** The hostile store may hide a new object for 10 s, and `attach` cannot calm it. So 5 s accused a correct system. An object that is
really lost is still reported, 25 s later. What passes now is an object that appears after 5 to 30 s, and Coppice promises nothing about that.
Torture on its own cluster calms the store first, and has kept its 5 s.

**With all this back,** the default 300 schedules passed. So did `coppice torture --duration 60s --rate 300 --tracks 8 --mounts=false` on seeds 1, 2, 3 and 7
(c689b7c, 209,780 operations), so the longer rounds did not exhaust the checker's search there.

# A second review: every change to an existing test from 449b49d to 1e63864

| what changed | verdict |
|---|---|
| `fsck` no longer reports dead chunks, since they have no rows. So the simulation, which awaits the leaks that `fsck` names, stopped awaiting chunks. | A loss. Its clients now note the uploads that they give up, and those chunks must go, within the same time limit. That chunks of deleted files go is left to the collector's own tests, which now compare the exact keys. |
| The S3 tests ran with 16 MiB for bodies, and then with the SDK's default budget. | A loss: no transfer waited for room. They have the budget of `--memory 16` again. |
| The mount's test of writing over a sent chunk no longer waited until it was sent. | A loss. Its budget now admits one upload at a time, which gives that order. |
| The test of a write that fails late became one of a write that cannot be spooled. | No loss. Writes are no longer spooled after their answer. |
| `TestCloseReportsARefusal` sets its quota after the write. | No loss. A known quota now refuses the write itself, and the test is of `close`. |
| A trash listing that breaks was an error, and now resumes. | No loss. The old assertions moved to the listing of versions, which cannot resume. |
| The simulation and torture no longer skew the collector's clock. | No loss. It takes the server's clock, which they skew. |
| A planned stop in the simulation leaves a final record. | No loss. Crashes still restart without one, and the register's old simulation runs unchanged beside the new. |
| The lab workload's checker allows for answers that have no version. | No loss. That applies only via a mount or S3, which are new. |
| The damaged reply cache is damaged twice. | No loss. It has a spare copy now, so one flip would test nothing. |
| The test of a large catalog, the format's hashes, `gc.pml`, and tests that moved to other packages. | No loss. They follow the new format, with bounds as tight. Chunks have their own model. |
| `.ci/run` gives the race detector and the schedules 30 minutes a package, not Go's 10. | Looser, and left so. It bounds a hang of the whole program, and no test's own limit changed. Most of those steps now share the cores. |

The same review read the code that guards data. It found [five faults in the Writer](bugs.md#saves-in-doubt), and none in the collector or the reply cache.
One doubt about the register was only argued: if an operator vouches for a node while the holder of its final record is cut off but running, a later
incarnation could reclaim that stale record. The procedure's first step, to make sure that the missing member is stopped, rules that out.

# A third review: every change to an existing test from 1e63864 to 57c694e

No CI script changed.

| what changed | verdict |
|---|---|
| The test of answers without versions ran for 10 simulated seconds and 500 files, not 20 and 1,000 (7703be6). | A loss, made only for speed. Restored. |
| The flood of GETs counts connections exactly only while it is held. The 476 that waited could then open 238 more (7ba5891). | The old count was wrong: net/http closes a connection whose writer is 50 ms late. The new count, made earlier, checks the bound better. But 238 was more than that needs. The waiting GETs are now held too, and may open 47. With no reuse they open 476, and the test fails. |
| Torture reads its locked counter and log even if they are unfinished. | No loss. A mount that is killed now rightly leaves them so, and their content is judged as before. But torture does not check that a closed file becomes whole. |
| Unless a test asks, the mounts of tests have no timer that marks or saves. | No loss, as there were no timers before. But the randomized tests therefore never meet a save in the background. |
| A removed file's output is sought in the trash, not on the machine. | Stricter. The close must still fail, and all the bytes are compared, not only the later ones. |
| The test of `resave` makes its save fail by a quota, not by a delete. | No loss. A delete no longer leaves a kept file, and has its own test. |
| The test servers let an ended token's connections linger for an hour. | No loss. They were never cut off before, and the tests of limits use the real time. |
| Any valid token may report failed saves. | No loss. The method is new, and is listed among the open ones on purpose. |
| `TestEveryServerFindsTheCopy` makes 9 reads, not 18, and may not start again. | Stricter. All nine pairs of servers are covered, and no miss is forgiven. |
| The fake store's secret is no longer the word "secret". | No loss. The search of the log for it matched a path. |
| The simulation's chunks, the S3 tests' budget, and the mount's sent chunk. | These are the second review's repairs. |
| Changes of signature, new faults in the fake store, and a sixth track of races through mounts. | No loss. The old tracks keep their seeds. |

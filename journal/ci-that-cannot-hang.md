# CI that cannot hang

**The problem.** The one whole run that was made of 2802e2b1 hung for good, in `TestRandomUpdatesUnderALockOutlastOutagesAndLostLocks`, and printed nothing.
Other runs could fail by chance, and the end of a failed run's output did not name the tests.

| Cause | What replaced it | Other options |
|---|---|---|
| The random test ended its outage when a call returned, and that call could wait through any outage. | A timer ends the outage, and a test's mounts are aborted before its timeout. | A longer timeout would only have hung for longer. |
| Nothing ended a suite that hung. | After 2,400 s its Go programs print their stacks, and all of it is ended. | `go test -timeout` covers no script, and does not fire in a process that waits on its own mount. |
| Property tests drew new seeds, so each run was a new trial. | `.ci/run` fixes `RAPID_SEED`, and `.ci/nightly` draws one. | Keeping the draw finds more, but refuses a change for a bug that it did not make. |
| Scenarios asked for a free port and used it later, when another could have it. | `free_port` claims a port for the scenario. | A network namespace for each scenario was only argued. |
| Simulated schedules had a deadline of their own, at idle priority. | They have the test's deadline. | |
| `TestWithoutQuorumAWriteIsKnownNotToHaveHappened` needed its last retry to be answered within 20 ms. | Its context ends 13 s after the deadline that it shows, so the last retry has that long. | A wider margin in the client would take time from every call, and still be a race. |
| Scripts needed a completion within the 2 s that a shell waits. | Tests wait a minute. | |
| A failure's name was far above the end of the output. | The output ends with a digest of what failed. | |

**Still to do.** The suites on the real clock have not been run three times each on a machine that stalls.
`TestRecoverStopsAClusterThatStillRuns` depends on an answer to a retry that may begin 20 ms before its deadline, which a stall can use up.

## The whole runs

A run cannot be listed in the files that it tests, so the latest is always missing.

| run | code | machine | outcome |
|---|---|---|---|
| 1 | 2802e2b1 with the first mends above | load of 250 from other work | Stopped by hand after 12 minutes. Lint, the mount, S3 and the stores had passed. |
| 2 | most mends since 2802e2b1 | disk saturated by other work, load over 600 | Stopped by hand after 16 minutes. `planted` failed, since torture's race of a delete against a move did not allow for the new guard's `EBUSY`. `promises` failed, since its store took no write for minutes. |
| 3 | with the reviewers' mends | no other work at first, but a half slower than in run 1 | Stopped by hand once `race` had failed, in the test without a quorum and in a completion. Both causes are above. |
| 4 | 04cbf387 | no other work, but its host took 38 to 48% of the processors when sampled | Stopped by hand after 25 minutes. `race` had failed in the three tests below, and had not ended. Fourteen suites had passed, `tests` among them. |
| 5 | 2802e2b1 again | no other work | Failed in 1,236 s. A schedule at idle priority passed its own deadline, which is mended above, and seed 2778 did not end its last collection. |
| 6 | e70badc9 | load of 250 from other work at idle priority | Stopped by hand after 30 minutes. `schedules` had failed on [a late pin](bugs/a-late-pin-held-only-anothers-directory.md), and the mount's tests under the race detector in a test of creates. They had taken 27 minutes, so they now run in several processes, and take 7. |
| 7 | 88afc4db | other work at a lower priority | Failed in 1,355 s, in one suite of 21: the last row below. |
| 8 | c375d1ca | other work at a lower priority | Passed in 1,099 s. |
| 9 | 44d2d3b3 | no other work, but a slow host | Stopped by hand after 21 minutes. The cluster of `a-read-of-a-segment-hangs-without-quorum` had not started in 60 s. Its proxy read all 7,000 rows of `/proc/net/tcp` for each connection, so dials probably timed out and piled up. It now asks for the one socket. That cause is inferred, since the logs were gone. |

**The failures of runs 4, 6 and 7.** The causes are inferred from the output.

| test | what it printed | cause | mend |
|---|---|---|---|
| `TestScripts/expire` | `expire set --after 1d /` exited with 8: "outcome unknown: outcome unknown: /: invalid request". | A refusal that follows an unanswered attempt is reported as unknown, though no attempt at this request can succeed. | The client refuses such a rule itself, by the server's own check. `exit_codes` tries it on a server that has no rules. |
| `TestScripts/exit_codes` | `get -r --timeout 1s` said "no server has answered". | Its second ran out in the dialling. | It has the 5 s of its neighbours. |
| `TestAForgottenFinishThatFollowedAMoveFinishesForNoOther` | A put got "outcomes from before version 31 are forgotten". | Its server remembered outcomes for one second, which a stall used up. | The test says when outcomes are forgotten. Moving the server's clock did not work, since that goes by a vote. |
| `TestThreadsThatCreateInOneDirectoryShareCommitsIfTheKernelChecksPermissions` | No two creates had one version in 3 minutes. | Slow creates came further apart than commits. | Commits are held until more creates are under way than there can be commits. |
| `TestExpirySparesAnUploadWhileItsLeaseLasts` | A data race on `maxSearched`. | One case shrank that bound while the others ran. | That case runs alone. |

**A wrong guess.** Idle priority does not yield to a process of another terminal, since Linux shares the processors among its autogroups first.

**Another.** We thought that a whole run could share the machine with other tests if each kept to its own cores. They share the disk, and such a run tells almost nothing.

## Three checks that changed late

Somebody who had changed none of them read these, and found that none hides a bug.

| check | change | verdict |
|---|---|---|
| Torture's `removeAgainstMove` | It accepts `EBUSY` for the arrival, which must then be in the tree. | Looser, as the guard on deletes demands. It also accepted `EBUSY` when the move had failed, and no longer does. |
| Four tests of `fs.rm` | The mover is another process. | As strict. The price is that a plain `fs.rm` can take what an unrelated thread has moved in. |
| `TestWritersWhoMayNotReadTruncateAnEmptyFile` | The file that lacks a rank's bytes must be unfinished. | Stricter. It had let a part pass for whole. |

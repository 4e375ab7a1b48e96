# The changed checks of the servers and of CI

This is an independent review of the changes since 2802e2b1, with an attempt to break the mends.

| check | change | verdict |
|---|---|---|
| `TestADeadHolderLosesItsLockThroughRepeatedFailovers` | It allows 20 s and not 100, with epochs of 1.5 to 10 s. | Stricter. |
| `TestAnOperatorVouchesForANodeWhoseHolderHasStopped` | A third member is away during the stop, so that there is one holder. | As strict. |
| `model/register.pml` | One designated node moves, and only that one stops cleanly beside memos. There are five more variants that must fail. | Stricter on the new rule, but narrower: two nodes that move in turn are left to `TestSimulationWithMoves`. No node of an earlier release is modelled, and one bug lay there. |
| The mount's random locks | An outage ends after 10 s if a call still waits. | As strict. It asserts the same, and the call could not end before. |
| The mount's rig | It stops two more timers, awaits closes, and aborts its mounts just before the tests' timeout. | As strict. An abort can only fail a test. |
| The simulation's processes | They have the test's own deadline, and not 5 minutes. | As strict. A hang still fails. |
| The racers' `nameDirectory` | It is new. | Stricter. |
| `.ci/run` | A suite is ended after 40 minutes, and `rapid` has one seed. | No case is dropped, but only `.ci/nightly` now tries new seeds. The limit also binds the suites that run at idle priority. |
| The scenarios' `free_port` | It claims a port below those that the system hands out. | As strict. |
| `kept-edit-is-still-refused-after-a-rename` | It waits up to 60 s for the four edits, where it slept for 15 s. | It asserts the same bytes, and allows more time. The mount sends again every 15 s, so the sleep raced with that. The bug was that it never did. |
| P29 | Its "unless" is gone. | The text is stronger. But see the price below, which the old text did not promise either way. |

## What broke

- [A holder with a slow disk](bugs/a-slow-holder-never-gave-a-record-back.md), and [one that had gone back to the last release](bugs/a-holder-that-went-back-let-an-old-disk-vote.md). Both are mended.
- While one member of three reboots cleanly, another dies, or its disk fills or hangs. Of those six cases, 2802e2b1 served in five, and this release in none.
  That is [the new rule's price](one-rule-for-a-memo.md#what-safety-forbids), and `TestTwoMembersServeIfTheThirdFailsDuringAReboot` shows it.

## Upgrading and going back

Three servers went from 2802e2b1 to this release and back, one after another, beside mounts, S3 endpoints and commands of both.
A writer with a lock on an old mount, and one on a new mount, saw no error. The old binary's `gc --audit` and `fsck --data` then passed. These do not work:

- While any server is old, a new S3 endpoint may refuse copies and deletes, as `InvalidArgument`.
- Through old servers, a new mount gives a queue's consumer `EBUSY`. So clients go back first.
- Until a group of upgraded members has formed, the old rule for memos holds. With one member down, a crash of the holder while the other restarts needs an operator, as at 2802e2b1.

## What held

Recorded loads ran on new seeds, with three and five members, under both rules, with old and empty disks, and with members that changed their release among the faults.
The checker found no lost write and no wrong answer in them. Two, with mixed releases and a member down, stopped for want of an operator as above.
One more run, on a disk that took 10 s for each PUT, timed out in its writes and in its last read. The appends that it so missed were all there after a restart.

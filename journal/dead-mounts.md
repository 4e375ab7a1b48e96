# A dead mount is waited for once

## The problem

Among 4,000 spot machines, 5% an hour means a death every 18 s. With a mount killed, frozen or cut off every 3 s under a steady load, workers noticed nothing.
But names, clones, listings of open files and a `stat` above them went from 5 to 70 ms to a p50 of 2.5 to 4 s. Waits for a lock that those mounts shared reached 19 s, and 74 s with faults of the servers too.

There were three causes:

1. A question kept its mount's silence in an inbox, which began at 0 and went with the last question. So each question waited a fresh 4 s, until the mount's claims ended at 8 s. That is 44% of the time at the rate above.
2. A lock was granted to a waiter that had died, and then held for the rest of its lease.
3. Each committer counted a holder's silence from nothing, so failovers under 12 s apart kept a dead holder's lock for ever.

## Questions

Silence now counts from the mount's last sign of life, on a clock that runs only while the register confirms the epoch, and not in the first 4 s after it has failed to.
That clock must tick whether or not anybody asks. It costs the committer ten reads of the register a second while any mount exists.

| option | verdict |
|---|---|
| Count by the wall clock from the last poll. | A pause of the committer, or a lost quorum, would make every mount look dead to the first reader afterwards. |
| Count from the last poll alone. This was the plan. | It breaks P38. A mount that wakes from a pause of 5 s can save and close a file before its poll arrives, and the next reader would not ask it. |
| **Count from the last poll or write.** | Chosen. A close has either written, or has checked that a write was answered lately. |
| Do not ask about a file that its mount has lately reported as open. | That says nothing of a close since. |

"Lately" was 4 s, which left no time between a close and the moment when the mount ceases to be asked. It is now 3 s.
One story in `TestOnlyTimeInWhichAHolderCouldAnswerCountsAgainstIt` had a mount that was silent for 5 s and was still waited for. That is the bug itself, so the story's mount now writes first.

## The `stat` of a directory

It shows no file. It asks only because its version is used to read or guard what is beneath.
To stop asking was [tried before](cheap-closes.md#asking-fewer-mounts), and broke `Stat` followed by `At` under load. To give up on a mount that has not taken the question within 0.3 s has the same fault, only more rarely:
a mount that stalls between a `close` and its release cannot be told from a dead one.

So whoever gets a version waits, for at most 4 s after a death, and nobody else does. `stat(2)` on a mount and `View.Shallow` never asked.
`coppice stat` now waits 0.5 s, and then shows the directory without a version. `View.Stat` and `coppice stat --json` still wait.

## Waiters and failovers

The committer notes a silence of half the lease in the lease's row, by a commit, and again for each further second. One note serves both ends: a wake passes over that lease's waiters, and the next committer goes on counting.
A death costs about four such commits. When the holder is heard again, the note of 0 wakes its queues.

| option | verdict |
|---|---|
| Take a silent waiter out of its queues. | Its client reads "no longer waiting" as a grant. |
| Let the wake consult the committer's memory. | No commit, but the core would rest on timers, and a failover would forget it. |
| Have a waiter that was passed over ask again. | It needs no wake, but costs the waiter its place, and every client must know the rule. |
| Make a grant an offer, which the waiter must accept. | It is exact, and adds a commit to every turn of a busy lock. |
| Note silence after 3 s. | A quarter fewer grants to the dead. But a waiter that renews every 5 s was passed over in an existing test, and 4 s is when a mount counts as out of reach for everything else. |
| Give no 4 s of grace to a holder that was silent before the failover. | A committer that is cut off from its clients notes them all as silent, and its successor would end them all at once. |

A holder that dies still costs its waiters 8 s, as P34 says, and a waiter that dies within 4 s of its turn costs up to 8 s more.

## Figures

Three servers on the `hostile` store and three cores, with 400 operations a second through four mounts and 1,000 through the SDK. The machine's load was 40 to 70. Each cell has one figure for each run.

| fault, for 20 s | a name's p50 and longest, b2cf8374 | now | longest wait for a lock that they use too, b2cf8374 | now |
|---|---|---|---|---|
| a mount loses power every 3 s | 4.0 and 4.0 s; 4.0 and 4.1 s | 3.3 and 3.4 s; 3.2 and 3.4 s | 0.2 s; 11.4 s | 13.2 s; 0.1 s |
| a mount is cut off every 3 s | 3.6 and 4.0 s | 2.5 and 4.0 s | 0.1 s | 6.1 s |
| one mount is cut off for 15 s | 2.3 and 4.1 s | 0.08 and 3.0 s | 0.1 s | 0.1 s |

At a death every 3 s, some mount is always within its 4 s, so the gain is small. It shows when deaths are further apart.
The waits for the lock depend on whether a death met its holder, and these runs show no gain. At that rate, each waiter that is granted has often died within the last 4 s.

## What is left

A read lease has the same fault that claim leases had: while failovers come under 4 s apart, a dead mount's row holds up every move of a directory.
The simulation found that once its lockers polled, with two rival committers (`TestADeadMountLosesItsReadLeaseThroughRepeatedFailovers`, which is marked). It goes with places.

## One heartbeat

This is a design, and is not built. A writing mount proves that it lives in three ways, and the committer keeps a count for each:

| sign | every | ends | counted in |
|---|---|---|---|
| a poll | 1 s | the read lease, and the wait for answers, after 4 s | `leases.holder.until`, `leases.silence`, `inbox.silent` |
| a write under the claim lease | 1.6 s | locks and live writers after 8 s; a place in a queue after 4 s | `commit.silence` |
| a knock | 2.4 s, when kept out | the same | `commit.silence` |

Each of the mends above joins two of these counts by hand. Once moves are announced in the log, a poll grants nothing but subtrees, and can become the one heartbeat:

- **One session for each client that holds anything:** a row with its token, its machine and its noted silence. Claims, writers, subtrees, pins and write leases name it, and have no term of their own.
  It is taken by a commit, and its id is the fence. Pins that are handed between processes keep a term.
- **One message, the poll,** which names the session and is held for a second. It is no write, so it takes no place in a commit: that saves 2,500 empty writes a second at 4,000 mounts. SDK clients send it too, and are asked no questions.
  Each server gathers the sessions that it has heard, by poll or by write, and sends the committer one list every 100 ms. It holds the polls itself, and the committer sends it only the questions.
- **One count,** on the clock of `leases.silence`, with two marks: at 4 s the session is *silent* (not asked, passed over, its subtrees gone), and at 8 s *ended*. Both are commits, so both outlast a failover. That mends what is left above.
- **A knock is the same name on another carrier,** and goes into the same list. It stays, since a crowd can keep a client from connecting at all. It puts off only the second mark, for a client that cannot be reached cannot answer.

The hazards: a poll must not wait behind its token's throttled work, or the brake ends sessions. A subtree is safe only if the client counts its term from before the poll was sent, and the list arrives before the answer leaves.
And a close may rely only on a heartbeat that the committer has acknowledged.

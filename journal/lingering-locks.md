# Locks that stay with their mount

## The problem

A SQLite transaction on a mount took 15 commits. Nine changed its locks, which nobody else wanted. The other six make, sync and remove the journal and sync the database.
The program waits for all but one, so the roofline is five waited commits in place of 14.

## Options

| option | verdict |
|---|---|
| One claim for each file on a mount, shared out among its processes there | Not built. It needs a second queue of waiters, and the order of arrival across mounts would be lost. |
| Send the release in the background | Not built. It saves the waits for three releases of the nine changes, and no commit. |
| Each owner's claim keeps what it was granted, as a *spare*, until somebody asks | Chosen. The committer stays the only judge, and its rules do not change. |

A server already asks a mount before it refuses a lock, so the question now names the claims in the way. The next owner of the file on that mount takes the claim over, which serves `flock FILE COMMAND` in a loop.

## What had to be right

- **No clock.** A paused mount may have lost its lease. So taking or releasing within a spare still makes one linearizable read. Trusting the time of the last renewal would save that read, and would let a frozen machine grant a lock that another holds.
- **Writes in doubt.** Only a committed change of a lock makes them void. A release after one is therefore committed.
- **Two that want more.** Each has a shared spare, and each is asked to give it up while its own request waits for the other's answer. So a request that carries a spare asks nobody. If it is refused, the spare goes back, and the plain request follows.
- **Waiters.** One may join the queue behind a holder that was never asked. A server therefore has the holders asked at each round of a wait, every 2 s, and a lock does not linger for 10 s after a question.
- **Removed files** are locked on one mount alone, where a spare would pass those locks by. Their locks stop lingering first.

## Figures

On the `hostile` store and a busy machine, one run each, before and after this change alone:

| | before | after |
|---|---|---|
| 100 SQLite transactions | 45.7 s | 27.0 s |
| two mounts append 100 lines under one `flock` | 11.7 s | 10.9 s |

**The price.** The first rival waits a commit longer. A mount that dies within 2 s of a release keeps the lock until its lease ends, as if it had died just before.

`clustertest.TestLingeringLocksAnswerAsPlainOnesWould` compares random calls with a model that has no spares.

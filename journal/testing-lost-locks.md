# An independent test of lost locks and dead mounts

It tried to break [lost-locks.md](lost-locks.md) and [dead-mounts.md](dead-mounts.md) on real processes: three servers, the `hostile` store, and mounts with `--allow-other`, each in a network namespace of its own.
A plain proxy cuts nothing off, since a mount learns the servers' own addresses. The first run made that mistake.

One fault was found, by reading: [a shared descriptor](bugs/a-shared-descriptor-outlived-a-lost-lock.md).

## What held

| what was tried | result |
|---|---|
| Seven counters, each under its own user, on three mounts: `fcntl` or a mapping of the locked file; a lock file that guards a write, an append, a mapping or a rename; sqlite. Mounts were frozen or cut off for 3 to 20 s and taken over, and servers killed. In two runs of three, root kept syncing the guarded files. | No number was given twice in 1,904 turns, and 88 turns failed. The two runs that reached their audit had every acknowledged turn. One run was under the race detector, which found nothing. |
| A user without locks beside them | None of 1,218 files failed. |
| 13 things that may come between: the lock file replaced, removed, emptied, moved away and back, or swapped; locks of each kind, mode and range | The lock was resumed in just the four cases that the manual allows. |
| 150 locks, with the mount frozen again as it resumes them; a take-over before and just after a resumption | All were kept. |
| A neighbour's 18 kinds of change while another user's lock is lost | None was fenced. |
| A waiter frozen for 5.5, 7 and 12 s | It was passed over at once, and granted within 0.4 s of its return. |
| A `close` that returns as its mount wakes from 5.5 s, and at once a read or a lock elsewhere (P38, P77) | 32 of 32 saw the file whole, or the lock free. |
| 11 ways to empty and rewrite a file under a lock, such as `exec 9>lock`, on three mounts | No error, as at b2cf8374. |

## What is left

A lock does not bind another user who opens a file for itself, as in `flock LOCK sudo tee FILE`. That follows from fencing by user, and the manual says how to avoid it.

A dead mount's read lease still holds up moves while failovers come under 4 s apart. The remedy for claim leases does not carry over simply. There a wrong note of silence costs a lock, and the fence keeps it safe. Here the time is the safety.
So a lease with noted silence could not be renewed until a commit had cleared the note, which needs a new state, a field of the format, and a change of the model. Epochs shorter than one note would still starve the move.
The simulation's lockers never took read leases, so leaving them out eases no check that was there before. The marked test stays.

## The project's own checks

The outside check passed `clients`, `waits`, `signals`, `handovers`, `flock-changes`, `outage` and `habits` on two new seeds each, and `gaps` and `take-overs` on one. So did 1,000 new harsh schedules, and two minutes of `torture`.
In one run of `clients`, writes all but stopped for 155 s. The machine's load was over 500, and an unrelated cluster's writes took many seconds at the same time, so the likely cause is the disk that both shared.

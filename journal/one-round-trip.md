# Reading the root in one round trip

## The problem

A thinly loaded mount makes about 5 reads in turn for an operation ([ghosts.md](ghosts.md)). With 4 ms between machines, each waited 16 ms in its server: 3.5 round trips.
It queued behind the request under way, went to the leader, queued there, and went to a quorum, as Raft's ReadIndex does. The least that needs no clock is one.

## Options

| option | |
|---|---|
| Leases for servers | Built as a prototype. 99.8% of lookups were answered at once, and the read p50 on 500 mounts fell from 155 to 36 ms. But the slowest server paced every commit, a dead one stopped writes for 292 ms in place of 74, and one frozen with its clock would answer stale. |
| Ask the leader and one other member, by a call each | A prototype: 155 to 82 ms. It compared leaders' names, which is unsafe. It raised the servers' CPU by half, and a slow member delayed the read. |
| Questions inside Raft's messages | Not built. Most servers of a large cluster are no members, and have no such link. |
| **Ask all members at once, on a stream to each** | Chosen. `register/canvass.go` has the argument, and `model/reads.pml` the model. |

What the choice needed:

- **A group is told by its random id.** Ballots can go back with the disks. Answers are counted by seat, since a seed may be another name for a member.
- **A member still waits until it has applied what it read.** Its view and parcels are then as new as the read, which callers rely on. Raft tells it of a commit no later than the leader answers.
- **A follower of three asks only the leader,** since the two are a majority.
- **A member can relay a whole read,** by the old `Read` call. That serves a member of five that reaches only the leader, an outsider that reaches too few, and peers of an older release. So we no longer call ReadIndex, though Raft still answers it for those peers.
- **Only a relayed read changes an outsider's lineage.** Those run one at a time. Overlapping reads end in any order, so an old lineage could come back and let a new one pass unchecked.
- **A replica has up to four requests under way,** at least 2 ms apart. The gap grows with the cluster, so that the leader answers about 5,000 a second at most, up to 50 servers. Nearby servers answer sooner, and nothing overlaps.

## Measured

All ran on 4 cores of a busy machine (load 25 to 60), old (5a89e718) and new alternately. No answer was wrong. **The times are noisy.**

`bench lab --via ghost --frontends 250 --rate 1250 --workers 625 --servers 5 --rtt 4ms --entries 100000 --large-run 10000`, 10 s, three seeds:

| | read p50, ms | read p99 | write p99 | servers' CPU, µs an operation |
|---|---|---|---|---|
| old | 166; 365; 153 | 309; fell behind; 322 | 537; fell behind; 492 | 1,331; 1,478; 1,254 |
| one round trip, one request at a time | 121; 135; 111 | 256; 553; 226 | 406; 647; 371 | 1,463; 1,450; 1,464 |
| and overlapping requests | 172; 116; 88 | 514; 287; 162 | 733; 471; 305 | 1,646; 1,611; 1,612 |

Five more runs of the last row, on a quieter machine, gave a read p50 of 86 to 99 ms and a write p99 of 297 to 356. One more of the old gave 172 and 541.

**The price is CPU:** about a fifth more at this thin load, or 0.07 of a core for each server. A server now asks up to 340 times a second. That cost follows time, and not the number of reads.

**With the cores full, the new was worse in three pairs of four.** These are 500 ghosts at 2,500 a second, where the load, the relays and five servers share the 4 cores. No run held.

| | read p50, ms | servers' CPU, µs an operation |
|---|---|---|
| old | 2,458; 745; 602; 231 | 738; 694; 666; 661 |
| new | 432; 1,139; 3,293; 299 | 657; 732; 949; 694 |

Two more runs of the new, with no partner, fell behind as well. The likely cause is the added messages, which the relays pay for too, but we could not tell that from the machine's noise.
A longer `overlapAfter` gives up part of the gain for about half of the added CPU.

With no delay:

| | old | new |
|---|---|---|
| a lone read of the register on the leader, µs | 88; 98; 123 | 68; 76; 85 |
| on a follower | 172; 195; 246 | 96; 89; 116 |
| on an outsider | 287; 308; 399 | 94; 83; 101 |
| a lone swap | 394; 412; 501 | 401; 490; 487 |
| the SDK at 10,000 a second: servers' CPU, µs an operation | 231; 229; 232 | 215; 219; 224 |
| its read p50, ms | 1.38; 1.38; 1.33 | 1.13; 1.16; 1.16 |
| its read p99 | 10; 28; 13 | 13; 158; 9 |
| one worker on the calm store: read p50, ms | 1.87; 1.50; 1.65 | 1.60; 1.50; 1.53 |
| its write p50, of about 60 writes | 3.17; 2.69; 2.61 | 2.75; 2.98; 3.29 |
| its servers' CPU, ms an operation, with all background work | 14.4; 13.9; 13.0 | 15.3; 13.6; 14.7 |

In the run with 158 ms the writes were as late, though they make no such read. We did not find the cause.

## What was left alone

**Replaying a commit while it is stored.** We guessed that readers wait long for replay once the root is known. At 1,250 operations a second, 4 to 8% of a front server's reads waited at all, and the mean over all reads was 0.02 to 0.07 ms, beside 7 ms for the root.
With the cores full at 2,500 it was up to 15% and 0.66 ms, beside 17 ms. That does not pay for a second, unconfirmed state. The wait grows with the size of commits, and was not measured at 20,000.

**A front server's CPU.** Its profile at 2,500 a second is flat. The lookup itself takes 9%, replay 15%, system calls 14%, the scheduler 10%, and allocation 10%. Sessions already share their wake-ups, so we found nothing large to trim.
A member now answers a question on the goroutine that receives it. That is less code, and its gain is within the noise.

## Checked

- `model/reads.pml`: three members, two groups of two terms each, 9.2 million states. Six broken variants are rejected. Four members did not fit in 4 GB.
- `TestSimulationWithDeposedLeaders` cuts the leader off from all but an outsider, who reads meanwhile. Of 24 schedules, 24, 24 and 23 caught the planted bug `ignore-terms`.
- 400 new schedules of the register's simulations, 300 of `lab/sim` and 45 s of `torture` passed. `torture` still catches `read-when-deposed`, in 12 to 16 s.
- Three members and four outsiders were upgraded one by one, and six taken back. After each step, every server showed a write that had just been answered.

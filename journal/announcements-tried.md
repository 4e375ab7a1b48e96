# Announcing moves: the first design, which was lost

Announcements were built, with a faster committer and much else, on a line of work that failed CI twice and was never merged. **That code is lost,** so nothing here can be run again from this repository.
The figures are from our notes. [A simpler design](announcements-built.md) has since been built, with about the same count of reads.

## The design

Without them a mount asks the committer for a lease on each directory that it wants to remember, and a move recalls those. A thin mount seldom returns to a directory, so it makes about five reads in turn for an operation.
With announcements nobody records who holds a directory. A move is first announced in the log, and is applied one short term later. Every lookup's answer brings the announcements since the last,
and so vouches for all else that the mount knows. It also brings nearby directories.

A first prototype, on 500 ghosts at 5 operations a second each and 4 ms, once for each row:

| | reads an operation | read p99, ms | write p99 |
|---|---|---|---|
| leases on directories, and the old read of the root | 4.77 | 268 | 416 |
| the root in one round trip | 4.44 | 136 | 251 |
| leases for servers | 5.17 | 57 | 174 |
| announcements | 4.00 | 225 | 303 |
| announcements and prefetch | 2.08 | 119 | 231 |
| those, and the root in one round trip | 2.14 | 71 | 198 |

Leases for servers lost, since one dead server then stalls every write. The price of announcements is that a directory's rename, `rmdir` or `chmod` waits for the term: 300 ms, against 20.

## What the whole thing reached

No answer was wrong in any of these runs.

| | result |
|---|---|
| 4,000 real mounts, `--allow-other`, 20,000 a second | All answered, but **not held.** The best write and read p99s were 272 and 113 ms; with one set of analysts for each load machine, 475 and 283. Quiet seconds had 190 to 240. |
| the same for 10 minutes, with 200 mounts killed and 200 frozen | The write p99 was 12 s, while hosts took up to 69% of some servers' processors. |
| 40,000 a second | Answered, once. |
| 4,000 ghosts, 15,000 a second | 1.5 reads an operation. Write p99s of 268, 281 and 561: held in none of three. 10,000 held in two of three. |
| a few real mounts on 32 cores | 16,000 held in three of three. 20,000 missed at 317 ms, which b2cf8374 had held, so the design may cost busy mounts something. |

## What we learned

- **We guessed that fewer reads would be enough.** They were not. At 1.5 to 3 reads, a write's median was still two commits of about 40 ms and three reads in turn, and that leaves little of 250 ms for a tail.
- **Everybody pays for each move.** Others' moves cost a mount 0.35 reads an operation, even after announcements were narrowed.
- **A few starved servers decide the p99,** since a mount stays with its server. Such a server now [sends its clients away](where-the-time-goes.md#a-starved-server).
- **The first run on new virtual machines was the worst each time.** Treat it as a warm-up.
- **A long line of unmerged work is a risk of its own.** The first refusal came from a test that failed by chance. The second one's output is lost, and no whole run of ours had passed on that commit. The next release therefore took only bounded gains inside the present design.

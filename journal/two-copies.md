# Two copies

[Spares](spares.md) left four known issues, and made every write wait for the slower of two PUTs.

- On a thin link a large commit was stored once, and a brief stall could pass for such a link. One lost object then lost acknowledged writes.
- Directories had one copy. One damaged block stopped checkpoints, and in time all writes. With the register lost too, two such blocks cost versions.

Now every commit and every pack of directories ends with two copies, and a write is answered at the first. [repairs.md](repairs.md) says how they stay two.

## Options

| option | verdict |
|---|---|
| Parity in place of a second copy | Metadata that survives is about 1.5 TB a year, or 0.08% of a 2 PB lab's bucket. Saving three quarters of that is not worth changing every reader. |
| Keep the tail on the members' disks | It protects no old block, and the bucket would no longer be the whole truth. |
| Always two copies, and wait for both | It is three changed lines, and closes the issues. But a lone write takes 44 ms. |
| Wait for the first key, and let the spare follow | 34 ms in a prototype. It has the exposure of a race, and half the gain. |
| **Race the two keys** | 24 ms in that prototype. |
| Race three or four PUTs, repeated only at the 95th percentile | 21 ms with 3.2 PUTs, and 18 ms with 4.3. Two that are repeated at the median gave about the same as three, below, and need no rule for large commits. |
| Swing beside the PUTs | It saved under 2 ms, and is safe only if the register carries the bytes. |

The race gives something up. Between the two copies a write rests on one object, as a file's bytes always do. It is lost only if every server stops
in that time, and the store then loses that very object before any starts again. On `hostile` that time has a median of 17 ms, a p99 of 77, and was at most 130 in 12,000 commits.

Much of the gain comes from the fake store, whose times are independent and have no floor. With a PUT's p99 at 60 ms and not 200, the prototype went from 40 to 30 ms.
Expect about that from a real store.

## What each change gives

Two simulated minutes on `hostile`, one committer, no register's delay. Each writer creates files of 100 bytes, one after another, in 200 directories of which a few get most.
Times are p50 / p99 in ms, and each row is one run.

| | one writer | 64 writers | PUTs a commit |
|---|---|---|---|
| 0fba283: wait for both, each repeated at the 30th percentile | 36 / 81 | 52 / 98 | 4.1 |
| the race alone | 19 / 51 | 31 / 65 | 4.1 |
| **and repeats at the median** | 18 / 58 | 32 / 73 | 3.2 |
| at the 70th percentile | 18 / 66 | 32 / 82 | 2.7 |
| at the 95th | 19 / 81 | 32 / 106 | 2.1 |

The median saves a fifth of the requests and bytes for 7 ms of p99. The 70th would serve nearly as well, and is one number in `objstore.HedgeBoth`.

## What the second copies cost

Three real servers and `hostile` on four cores, old and new in turn. A client made 800 such files after 200 to warm up, and read them all back.
The machine was not quiet: other work kept its load between 14 and 27. The new build also has format 6, whose entries are larger.

| | lone write, p50 / p99 in ms | PUTs of commits | their MB | PUTs of packs | their MB |
|---|---|---|---|---|---|
| 0fba283 | 41.5 / 89 | 3,288 | 1.60 | 50 | 0.85 |
| new | 23.1 / 70 | 2,610 | 1.27 | 43 | 1.12 |
| 0fba283 | 42.0 / 85 | 3,282 | 1.60 | 46 | 0.77 |
| new | 23.4 / 67 | 2,590 | 1.26 | 38 | 0.95 |
| 0fba283 | 43.4 / 93 | 3,293 | 1.60 | 49 | 0.76 |
| new | 23.3 / 65 | 2,615 | 1.27 | 40 | 0.97 |

That flatters the packs: the new runs took half as long, and so had half the checkpoints. A checkpoint has five objects where it had four, and twice the bytes of directories.
In the simulation with 64 writers, those came to 1,300 bytes a file against 790, and all PUTs together to 1,980 against 1,640.

A thin link pays in full. A small file's body crosses it twice in a burst, and three times once checkpoints run. These are the shares of its rate at which files are saved:

| | a burst at 100 Mbit/s | 32 writers at 10 | 200 writers at 2 |
|---|---|---|---|
| with one copy of large commits | 89% | 37 to 53% | 40 to 43% |
| now (8, 150 and 150 runs) | 48 to 49% | 33 to 42% | 36 to 43% |
| the test demanded | 70% | 33% | 33% |
| it now demands | 35% | 30% | 30% |

A burst can now get a half at most, and a lasting load a third. So the test asks for 70% and 90% of what is possible, where it asked for 70% and 66%.

## Keeping the second copy within its bound

- **Writers slow down, and do not stop.** Once a copy is a second late, the time between commits doubles with each, up to 2 s. A hard stop would let one key that the store will not take end all writes.
- **A checkpoint waits for both copies.** So its number says how far the log is complete, and no commit needs a field for that.
- **A new committer looks for both copies of the whole tail.** The newest 97 would not do, since a run of short epochs can leave an older one incomplete. On a store that hides new objects it stores up to 4 s of commits again for nothing, in the bulk lane.
- **It does that beside its first commit, and the work outlasts its epoch.** Two committers that depose each other get nowhere if each has much to do first. 1,500 simulated schedules passed.

## What went wrong

- The pause was first "the copy's age, less a second, less the time since the last commit". Both terms grow alike, so the loop slept for their constant difference again and again.
  In simulated time that was a nanosecond, and a test never ended. The pause is now fixed when the last commit is made.
- The collector's fallback to the spare was first a lazy function that kept the context of the read that had made it. A later read found that cancelled, in 64 of 200 runs
  with damage on the way. Each try now names its copy, and the type that did this has gone.
- Servers find out whether the store hides objects by asking for a commit that has just been published. Its first key may now be the late one, so they ask for both.
- Many tests that stage a lost directory passed or failed for the wrong reason, since the spare served. They now harm both copies.

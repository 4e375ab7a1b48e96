# One apply loop, or several

**The problem.** A paper design had put the cost of applying a create at 5 µs. On the real tree the loop took about 10 µs of wall time, nearly all of it cache misses:
a path at depth 12 has five or six levels that no other request in the batch shares. With 100,000 operations/s offered by 40,000 workers,
61,000 were answered, in five commits a second (842de4d, busy machine).

**The options.** The rows with 200,000 offered are single runs of 15 to 60 s on an idle 32-vCPU machine. Other things changed between the
rows, as noted, so the last column is the fair comparison.

| | commit | answered | the loop's own CPU, a write |
|---|---|---|---|
| One loop; four goroutines read the paths first, to decode them | 842de4d | 61,000 of 100,000 | not comparable |
| `Prepare`: copy and decode the paths on 8 cores, then edit in one loop | 76a5a12 | 147,000 of 200,000 | 5.8 µs |
| The same, with [bare sessions](bare-sessions.md) and [reserved memory](memory.md) | 147164c | 173,000 | 7.5 µs |
| `Spread`: whole edits on 8 cores, a directory to each | cdeb4d3 | about 175,000; the machine was full | 5.8 µs |
| The same, with less garbage and [narrowed listings](when-to-fold.md) | 6172466 | 199,600, but p99 1.6 s | 4.9 µs |

The loop's CPU includes its own share of the parallel part, and sealing the commit.

**Why `Spread`.** With `Prepare` alone the loop was the limit while cores were idle; with `Spread` the machine is. A batch's requests are
concurrent, so the committer may order them as it likes. It sorts them so that a directory comes after everything within it. Then different
directories commute, except for the totals above them, which are added up afterwards. The commit records that order, so followers, rebases
and old versions replay in parallel too, without sorting. Quotas do not commute: a directory is divided only if it has room for the whole batch.

Since 19073be the unit is a name, not a directory: a huge directory is divided by ranges of names, each a subtree of its B+tree that is
edited as a tree of its own and joined up afterwards. `Prepare` stays for what cannot be parted, such as moves between distant directories.
It once divided paths in a way of its own; it is now `Spread` with jobs that only walk their paths.

**Fewer cache misses.** `go test ./internal/namespace -run '^$' -bench Writes/lab/fanout=64 -benchtime 4x -cpu 1`, four runs each, side by side on a busy machine.

| | commit | apply, µs a write | |
|---|---|---|---|
| keys as strings | the parent of 19073be | 6.1–7.3 | |
| each key's first 8 bytes in the node | c65b454 | 5.4–6.4 | kept |
| and a small leaf in one allocation | 56c7460 | 5.3–6.0 | dropped: within the noise |

**Replay had not been parallel at all.** A follower's profile showed 8 s of `Prepare` in every 10, and next to no `Spread`. The committer sorts a guarded
mkdir by its guard's directory, but the commit records only the mkdir. To a follower it looked out of order, and it did the rest of the batch one by one;
3% of `lab`'s writes are such. The answers were right, so no test noticed. A change that is out of order now gets a wider scope (f3097ae). The follower's loop went
from 5.0 s of CPU in 10, at 200,000 operations/s, to 2.2 s at 240,000. Together with [pacing](pacing.md) that took the rate that holds for 40 s from 200,000 to 240,000.

**The rest of the loop.** Updating the ledger now runs beside sealing the commit, and a request's identity is copied to where the loop will look (bf1efed).
At 260,000 operations/s, three runs each, the loop's CPU fell from 5.3–5.7 s in 10 to 4.2–4.5. The p99 did not follow: it was [Go's collector](memory.md) that set it.

**Wrong guesses.**

- That sorting a batch would be free. Comparing paths name by name took 2.8 s of every 10; they are now compared as plain bytes (b817a54).
- That a parallel path which is tested for its answers is also taken.
- That the loop was the whole story. Each time it got faster, the limit moved: to page faults, to the rebase, to gRPC, to the Go collector.

**What limits it now.** At 250,000 operations/s about 26 of 32 vCPUs are busy: 9 with the load, and 5 or 6 with each server. On the committer, system calls are 16% of the
CPU, applying 16%, the scheduler 10%, allocation 10% and protobuf 11%; its loop is busy 44% of the time. Nothing stands out, there is little slack, and
whatever takes a few cores for a moment shows in the tail; [memory.md](memory.md) tells of the worst of those. For `bigdir`, see [huge-directories.md](huge-directories.md).

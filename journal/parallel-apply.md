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

**Wrong guesses.**

- That sorting a batch would be free. Comparing paths name by name took 2.8 s of every 10; they are now compared as plain bytes (b817a54).
- That the loop was the whole story. Each time it got faster, the limit moved: to page faults, to the rebase, to gRPC, to the Go collector.

**What limits it now.** At 200,000 operations/s about 25 of 32 vCPUs are busy. On the committer, system calls for clients' sockets are 23% of the
CPU, applying and replaying 17%, and allocation 10%; the load generator takes 41 µs an operation, two fifths of it in system calls. So there is little slack, and
whatever takes a few cores for a moment shows in the tail; [memory.md](memory.md) tells of the worst of those. For `bigdir`, see [huge-directories.md](huge-directories.md).

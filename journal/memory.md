# Page faults and the Go collector

**The problem.** Profiles of a busy server blamed plain stores: `atomic.Store`, `memclr`, the first write to a new span. On the virtual machines
used here, touching 2 GiB for the first time took from 1.4 to 6.2 s. A server that grows to 6 GiB in its first half minute pays that on the path of
its commits, and an open-loop load never lets it catch up.

**What was done.**

- The heap is asked to use huge pages. Go has no setting for that, but it reuses address space: so `heap.Budget` makes one untouched slice of the
  whole budget, advises the kernel on it, and drops it. This was not measured on its own.
- `serve --reserve` touches the budget at the start and keeps it (147164c). `memclr` fell from 9% of the committer's CPU to 1.4%. The price is that
  the server takes 7.5 GiB whether it needs them or not, so it is off by default. `bench` turns it on from 50,000 operations/s, on a machine with the room.
- Nodes that are decoded only to be replaced are not cached.
- The default cache went from 2 GiB to 1 (6172466). A larger cache can make things *slower*. Decoded nodes are full of pointers, and with
  4 GB live under a 7 GB limit Go marked the heap every 3 s. With 2.4 GB live (that commit also made less garbage) it does so every 7 s. The cost is about 1,400 reads a second from the store at the peak.
- On one machine, `bench` gives each of its five processes 12 of the 32 cores (520ea74). With 32 each, 189,000 of 200,000 operations/s were answered; with 12, 199,600.
  Each is a single run.

**The tail.** With all that, 140,000 operations/s still missed: a typical second had a write p99 of 130 ms, but every 5 to 10 s came one of 400.

- The first guess, that the cache was what took Go so long to mark, was wrong. Each server kept its last 64 versions, in case a client came back for one, and with
  them every node that 2 s of commits had replaced. Bounding that by changes (721e6bf) cut a mark from 400-900 ms to 90-280.
- One spike remained, and it was the load generator's. With the heap reserved, Go starts to collect at the limit, and makes every goroutine help. Starting at two
  thirds of the room (e6f3d1f) leaves the work to the background.

After these, 180,000 held for 70 s (p99 132 and 55 ms), and 200,000 for 80 s (235 and 161).

**The tail again, at 260,000.** With each long step timed and laid on one timeline, nearly every bad second began with a Go collection: the load's, or the
committer's. During the committer's, even a read of the register took 50 to 90 ms. A mark takes 1 to 2 s of CPU, a quarter of the process's cores are set aside for it,
and every goroutine that allocates is made to help. `bench lab --workers 40000` on an idle machine; the host's other tenants move these figures by as much as the settings do.

| | commit | rate | write p99, ms, each run | |
|---|---|---|---|---|
| 12 cores a server; collect at two thirds of the room | 6ee997d | 260,000 | 250, 211, 237, and 311 with 8ca5c2c's changes | |
| collect at four fifths, so less often | 6b550d6 | 260,000 | 356, 213, 205, 219 | no better, and its bad seconds were worse |
| **20 cores a process**, two thirds | 10c911a | 260,000 | 175 | kept |
| | | 280,000 | 249, 213 | |
| all 32 cores | | 260,000 | 242 | |
| 20 cores, and collect just after a rebase, when least is live | 019f6ed | 280,000 | 334, 264 | dropped |

The last looked best on paper. But it ran after every fold, which is every 3.4 s instead of every 5.2, and all three servers had their lull at the same moment.
The load's own collection scans 40,000 stacks and holds up every worker, which is charged to the cluster; it now has room for a minute, not 20 s (8ca5c2c).

**Not tried.** Leaves that stay encoded, with no pointers for the collector to follow. By the time it came up, marking in the background and decoding nodes were
together about 2% of the committer's CPU in `lab` at 200,000 operations/s, and [a huge directory](huge-directories.md) needed something else.

## A server sizes itself

The high rates needed `--reserve` and `GOMAXPROCS`, which `bench` set and no user would. A server in a container of 1 GiB meanwhile aimed at 3.5. Since 9b75a7c4 the budget is half of the machine or three quarters of the
cgroup, divided among the peers on the same host, and the cache and the tail follow it. A tail of 3 GiB had saved 9 µs an operation at 300,000 a second.

- **Reserving by default** would take gigabytes from every `dev` cluster. Instead the heap may grow by ten seconds of allocation between collections, and the kernel is asked for pages two seconds ahead, in the background.
  At 16,000 a second on four cores that costs the same as before: 138 against 136 µs an operation, one run each. At 150,000 the faults were 7% of the servers' CPU while the heap grew, so a short run still gains by `--reserve`.
- **A bug showed on the way.** Two of three small runs had a server of 3 GiB, and the third one of 384 MiB. The likely cause is that the runtime clears a whole slice if any of its pages has been used before, and the slice for
  the huge pages was the whole budget. It is now made in pieces of 32 MiB.

## A chosen cache is a bound

At first `--cache` could only raise the budget. So a server that had been given `--cache 16`, and had kept to 3.5 GiB, now grew towards 12 during a `fsck`. The outside check stops a process at 6, and its `pile` and `deep` failed.
Raising that limit would have hidden a real change: whoever had sized a machine by the documented rule would have run out of memory. So the old rule holds again wherever `--cache` is given.
`bench cold` gives it, and so its servers collect their garbage more often than they did.

## A member is ready to take over

On [separate machines](where-the-time-goes.md), at 26,000 writes a second, a member that stands by has 4 to 7 GiB, and the committer 9.5. So a new committer took up to 5 GiB within 8 s, and once 1.6 in one second.
In such seconds its kernel used 3 to 4.4 cores, and it made 6 to 30 commits where 64 are usual. Asking for pages two seconds ahead, in the background, had not helped: these virtual machines stall as a whole.

| option | result |
|---|---|
| `--reserve` | It takes 7 GiB of an idle server. The new committer still grew from 7.4 to 9.0, with 22 and 34 commits in those two seconds. |
| Collect more often, and grow slowly | Not built. The collections would come just when the committer has a backlog. |
| **A busy member takes what four times its work would need,** 32 MiB at a time | Chosen. It had 11.5 GiB before it took over, and made at least 51 commits in every second after that. |

Each was run once, with a power cut. The price is that a busy member soon has its whole budget. Members that share a machine do not do this, since only one of them will commit, and nor do followers.

# What was seen without a proven cause

Each of these had been seen once or twice. These tries were on real processes, on four cores of a busy machine. None gave a wrong answer, and nothing was changed for them.

| what had been seen | the try | result |
|---|---|---|
| A server passed its memory budget in an overload. | `bench writes --rate 200000 --kill-committer --server-flag=--cache=256`, once, which is ten times what those cores answered. | The largest server had 3,466 MiB, of a budget of 3,584. The budget is still not a hard limit. The runs under the race detector were not repeated. |
| After an overload with kills, the register took 57 s to settle. | That run, and one with the default cache. | The longest gap in writes was 0.24 s. In the first sighting two servers did not even take connections, and those went through the test's own proxy, which was probably starved. |
| Writes through a mount stalled for 41 s while the committer was paused. | `bench lab --via mount --pause-committer --rate 500`, three times. | The longest gap was 0.46 s. See also [the earlier tries](three-stalls.md). |
| Changes to leased directories took up to 13 s. | The outside check's `calm`, with the loads `quiet`, `doors` and `jobs`. That is a lighter load than it was seen under. | The slowest of 18 took 1.1 s. |
| A watch stood still for 30 s after all servers were killed. | 10 such kills on the hostile store, and 6 double ones while the watcher was paused. | It lagged by 0.2 s at most, and by 12.5 s with its pause. A watch that is behind needs commits that the store may hide for 10 s, and each further kill makes it ask again. That may explain the sighting, which had five more faults within it. |
| Idle servers used 15 to 55% of a core after their store had gone. | For two minutes or more each: a dead store, also with the servers restarted or their disks removed; a store without its files; one without the bucket. | 1.6 to 3.7%, against 1.7% with a sound store. Not explained. |
| "commit … does not follow from version" after `recover`. | The outside check's `gaps`, under both rules. It reads, copies and compares versions on both sides of four gaps in random order, on warm and cold servers. | It did not show. |
| Servers below a relay asked the leader for some 2,000 blocks. | `bench lab --rate 2000` on eight servers and the hostile store, once. It had been seen at a hundred times that rate, on separate machines. | No server read over 77 blocks from another. |

The keepalives that ran out while the whole machine stalled were reproduced, and are [mended](bugs/a-stall-fails-fsck-and-gc.md).
Not tried: a run that took 53 s to finish, which needs separate machines, and an `init` that got a signal from an unknown sender.

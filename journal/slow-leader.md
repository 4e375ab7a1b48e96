# A leader that is slow, or far away

Raft keeps a leader that is heard at all. Under 24 writers at 0fba283, where a write took 60 to 80 ms and a read under 10:

| fault | what happened |
|---|---|
| The leader is frozen 97% of the time, 120 ms at once | It kept the lead. Write p50 337 ms, read 101. `status` said "All is well". |
| The leader is 40 ms away | It kept the lead. Write p50 163 ms, read 138. |
| Syncs take 300 ms on one member, leader or not | Nothing. On all three, writes took 555 ms, and `status` was silent. |

## Options

Only the last was built.

| option | verdict |
|---|---|
| Resign when commits take over some time | A slow store, or three distant sites, would send the lead round for ever. |
| Shorter election timeouts | They catch longer freezes only, and make false elections under load. |
| Time Raft's heartbeats | They are free, but run only to and from the leader. So they cannot show that anyone would do better. |
| **Every member times every other, and the leader compares** | Twelve small calls a second among three members. |

A member's cost is its median round trip to the nearest quorum. The leader gives way to one whose cost has been under a quarter of its own, and 20 ms less, in 11 rounds running.

- **Each pair counts the worse of its two measurements.** A frozen process starts its pings only while it runs, and so may find itself fast.
- **A member gives way once in five minutes, and is no heir meanwhile.** A leader may be slow because it leads. In the test of that, the lead moves twice and then stays.
- **Syncs are reported, and move nothing.** Only acknowledgements wait for a disk, and any quorum's will do.
- **The way to the store is not compared here,** since followers make almost no PUTs to time. It got [a comparison of its own](slow-store-path.md) later.

With three real servers and that same freeze, the lead moved after 19 s, in one run. `status` gave 118 ms against 0.6.
It takes longer than the 8 s of a distant leader because the frozen one counts the rounds.

# What idle servers, and a lone commit, spend their CPU on

Three idle servers took a seventh of a core, and a lone commit 17 ms of CPU at 0fba283. The guess was a busy loop, or signatures and hashes. `perf` showed neither.

**It is the price of waking a process.** The three idle servers made 3,300 context switches a second, at nearly 40 µs each on this virtual machine.
Half of the samples were in the kernel's task switch, 35% under Go's monitor thread, which polls for a while after each wake, and 34% under its scheduler. Raft's tick was 2%.
One timer or packet costs about ten switches, however little it does.

A lone commit is the same: about a hundred switches for its hops between four processes and the store. Saving the register was 6% of the samples, the PUTs 5%, the followers' replay 3%
and the committer's loop under 2%. The 17 ms also counted 44 ms of idling, which was 6 of them. With the copies racing it was 9 ms, of which 3 were idling.

The largest source of wakes was the register's tick, 50 a second in each member. A leader now wakes only for its 25 heartbeats. A follower handles its ticks when a heartbeat comes, and its timer fires only if one is late.
No timeout has changed. A process that wakes late still counts one tick, so a starved member stays slow to suspect others.

| three pairs of runs on a busy machine | idle, in cores | CPU of a lone write, in ms |
|---|---|---|
| before | 0.150, 0.131, 0.115 | 10.7, 11.2, 10.0 |
| after | 0.116, 0.112, 0.102 | 9.7, 10.8, 9.6 |

That is a sixth, where 40% was hoped for. A follower still wakes about 60 times a second: 25 for heartbeats, 10 for the memory governor, 10 to see whether a new group is needed, and the rest for pings and checks.
Fewer heartbeats would slow the detection of a paused leader. Under load none of this grows, since a busy process is awake already.

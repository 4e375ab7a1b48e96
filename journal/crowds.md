# Crowds

**The problem.** At 0fba283, on four cores with TLS, 4,000 clients lost 12 locks when all servers were killed for 5 s. With 24,000 that started at once on two
other cores, 659 lost their locks amid repeated elections. On the servers' own cores those 24,000 allowed about one commit in six minutes, and the cluster did not
recover even after their writes had timed out.

`coppice bench crowd` now does the same: each client has its own connection, a lock and a read lease. Six such processes of 3,000 clients, on the four cores of a
`dev` cluster, brought the collapse back (d70bcff1). After 140 s three quarters of the clients had failed, and commits had stopped for up to 90 s.
The machine was shared with other work, which at times took those cores, so each figure here is one rough run.

**Why it feeds itself.** A late answer makes a client do more, and all of it costs the server more than the answer would have.

| what a client did | how often | |
|---|---|---|
| pinged a server that held its poll | 2.5 times a second, even when all was well | more frames than its polls and renewals together |
| repeated each renewal while there was no committer | up to 20 times a second | so an election had to be held at the worst moment |
| dialled another server after 0.8 s of silence | three dials a round | a TLS handshake takes about 0.6 ms on each side |
| gave up on a handshake after 1 s | at times over 90% of them | the server had done its half, or was about to |

Raft's goroutines meanwhile waited in Go's run queues behind thousands of sessions' goroutines.

## What was built

- **A pool** does the sessions' work ([cheap-sessions.md](cheap-sessions.md)), so the run queues stay short.
- **A door** before the TLS handshake lets 300 clients a second in for each core, or 100 in all while the server runs 50 ms late. The newest go first. The rest get five
  bytes that the SDK knows, and stay away for 1 to 16 s. Other servers pass, by a name in their hello that proves nothing and gains only that.
- **Slack.** Each frame says how long to wait before a retry, and how much longer before a ping. It grows with the sessions and with the server's lateness.
- **A held poll is not pinged** for 1.3 s.
- **A handshake that has been answered** gets three times as long.
- **Silence counts at an eighth** against a lock while any server has a queue at its door, or runs late. It still counts, or anybody could keep a dead client's locks.
  So in a crowd a dead holder kept its locks for up to about 70 s, which broke promise P34. [Knocks](#telling-the-dead-from-the-waiting) have replaced this.

None of it applies below 256 clients.

| 4,000 clients, and the cluster, on two cores | all have arrived after | locks lost |
|---|---|---|
| before (d70bcff1) | not within 60 s; 688 had not | 72 |
| all of the above (54dbec07), in the same minute | 45 s | 4 |
| and a timer waits its turn (8fe0c08d) | **9.8 s** | **0** |
| the same, after all servers were killed for 5 s | 16 s; the first write took 6 s | **0** |

The last two rows are from five minutes later, and the machine's speed varied, so they may overstate the last step.

**The 18,000 are still too many for four cores.** Their polls and renewals alone need about three. In two minutes 94% of them got their lock, where 27% had, and none was refused for a lost one.
But the lead still moved, and a writer in the crowd's own process waited for 22 to 74 s. Other work had the cores for most of that run. In another, which had them to itself and was
ended after 85 s, one committer lasted, and the crowd had not all arrived.

**The mistake that took longest to find.** Both sides judged their own lateness by how late a timer fired. But Go runs a timer's goroutine *next*, ahead of all that are
runnable. So a process with seconds of work queued believed that it was on time: the server saw no strain, and the client blamed the server and threw its handshake away.
Counting the dials by cause showed it. One `runtime.Gosched()` before the look at the clock sends the timer to the back of the queue, and no dial timed out after that.
The benchmark gains most by this, since its clients share a process.

**Not built.**

- A listener of their own for the servers. It needs a second port in every deployment, and the accept queue was not where Raft waited.
- Holding a newcomer at the door for as long as it takes. That costs no redial, but a client cannot be told to wait in the middle of a handshake, and the lobby is bounded.
- Ending no lease while many are overdue at once. A rack that has really died looks the same.
- A door without TLS, where a handshake costs nothing.

## Telling the dead from the waiting

To the committer a holder that is kept at the door is as silent as a dead one. So any rule of time alone either takes the locks of the first, or leaves those of the second. The holder has to say that it lives, by a way
that the crowd does not block. Its TLS hello now names its lease, as one of the protocols that it offers, and the server passes that *knock* to the committer before the door. Silence counts in full again.

| option | verdict |
|---|---|
| Let holders past the door | After a restart all 4,000 are holders. |
| Count at an eighth only for holders that this committer has not heard yet | One that died in the outage would still keep its locks for 70 s. |
| A knock by UDP | It is the cheapest, but a firewall would drop it in silence. |
| A knock on a connection of its own, at every renewal after an unanswered one (76c3ebe7) | **It brought the collapse back.** After the restart the steady writer got nothing through in four minutes, 3,970 clients failed and 1,165 locks were lost. The knocks come to 2,500 more connections a second, at the worst moment: the very mistake in the first table. |
| **Every dial carries the knock.** One is sent alone only after a server has turned the client away or slowed it, and then every 3.2 s (84a4fce3) | Chosen. |

`bench crowd`, in turns, on cores that other work sometimes took. Each cell has the seconds until all had written again after the restart, and the locks that were lost in the whole run.

| | silence at an eighth (b0452a31) | knocks | neither |
|---|---|---|---|
| 4,000 clients, three servers, two cores | 11.1, 11.1, 11.7 s; none | 12.3, 10.8, 10.2 s; none | |
| 4,000 clients, one server, whose door is the limit | 17.6 s; none | 17.7 s; none | 18.0 s; 128 |
| 7,000 clients, three servers, two cores | 31.1 s; 2,693 | 32.5 s; 1,508 | 23.4 s; 978 |

The price is that the steady writer's first write came later in the first row: after 8.4 to 9.6 s, and not 5.8 to 7.4. The last row is too much for every design. Our guess, which we did not check, is that the one process
of all clients then gets to send nothing for 8 s.

A knock shows no token, and whoever overhears one can repeat it. So knocks count only for a minute after a lease's last write. The worst that a stranger can do is then what any crowd did before.
The lease's name gives no other right: a fence, a save, a task, a wait and the lease's end are each refused to any other token.

## One user's storm

Three servers and the store had two cores. One token offered 600 operations a second of `lab`. Another, with a core to itself, sent `writes` or `lookups` as fast as 8,000 workers could.
Each figure is the median of the seconds' p99s, in ms, before the storm and during it.

| storm | servers | write p99 | read p99 | the storm's operations a second |
|---|---|---|---|---|
| `writes` | before (9b75a7c4) | 80 → 705, 105 → 672, 93 → 635 | 12 → 565, 29 → 541, 28 → 469 | 15,000 to 20,000 |
| | turns in the pool (90f1d9ab) | 93 → 481, 77 → 541 | 21 → 389, 12 → 408 | 19,000 |
| | a brake, down to 2,000 a second a core (7003bbe1) | 77 → 416, 78 → 212 | 17 → 371, 13 → 272 | 13,000 |
| | **down to 500** (8fe0c08d) | 83 → 121, 73 → 131, 69 → 108 | 21 → 62, 10 → 90, 8 → 59 | 4,700 to 7,000 |
| `lookups` | before | 86 → 344 | 21 → 247 | 37,000 |
| | **down to 500** | 79 → 103 | 20 → 61 | 12,000 |

So the writes' p99 no longer doubles. The reads' still grows three to nine times, though it stays under 100 ms. One more run of the last design took seconds for every call, even before its storm.
Other runs beside it were also several times too slow, and two repeats did not show it.

We expected turns in the pool to be enough. They are not: the storm's cost is in commits and replay, and everybody's reads wait for the replay. So a server probes how long a
read waits, less the register's best recent round trip. While that is over 20 ms it cuts the rate of a token that makes over four fifths of its requests by a quarter, and otherwise raises it by 2%.
The price is the storm's throughput. A token that is alone on a server is never slowed, and neither are several of like size.

### A harder brake

The aim was that no p99 doubles. 61747e46 lowers the 20 ms, and lets the storm be slowed to the other tokens' own rate, where the floor is eight times that. The next commit removes it.
The loads were as above, but shared one core, the storm's at the lowest priority. The three settings took turns.

| the brake acts at | write p99 | read p99 | files made a second, by both |
|---|---|---|---|
| **20 ms** | 67 → 100, 67 → 133, 64 → 88 | 3.3 → 21, 3.1 → 91, 3.7 → 36 | 6,938, 7,329, 7,192 |
| 5 ms | 70 → 69, 66 → 73, 63 → 76 | 3.6 → 8.8, 3.8 → 9.0, 3.8 → 12 | 3,820, 2,881, 3,438 |
| 1 ms | 71 → 61, 63 → 64, 69 → 68 | 3.1 → 5.2, 3.1 → 4.3, 3.5 → 5.0 | 1,379, 539, 638 |

These cores were quieter than before, so the same brake now shows as a factor of 6 to 29. The aim can be met, but only by keeping the servers nearly idle, for 80 to 93% of the storm's throughput:
a linearizable read waits for the replay of whatever was just committed. And no server can tell a storm from the main job, which is one pipeline's token beside a few analysts'.
So the brake stays at 20 ms, where every p99 is far within the 250 ms that the job allows, and the aim is missed for reads.

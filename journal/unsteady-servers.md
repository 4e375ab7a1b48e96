# A server that stutters, or loses packets

A client left a server only after 0.8 s without a frame. So a follower that stood still for 0.9 s at a time cost two bad seconds, and one that stood still for 0.45 s cost all twenty, with a write p99 of 1.9 s.
One that lost 5% of its packets gave 1.7 s, and the committer 2.4 s. `status` said that all was well. A committer that stuttered gave up the lead after 5 to 19 s, but kept its clients.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Clients leave after a shorter silence | Under overload every server is that silent, and 4,000 clients would go round. |
| Clients probe a second server, and move to a much faster one | It also sees a fault between one client and one server. But each probe is a TLS handshake, 4,000 of them come just when the cluster is slow, and `status` learns nothing. |
| Use the register's pings | They are two a second, among members alone, and keep a median, which a loss of 5% does not move. |
| Count the kernel's retransmissions | It works only on Linux, misses a stutter, and one client's bad link would count against the server. |
| **Each server pings up to three others, and judges itself** | It costs 10 to 15 small calls a second for each server, however many clients there are. Clients need no new code: they already leave a server that a hello calls spared, and come back to one that returns. |

A ping has stalled if it took 75 ms longer than the quickest. After one stall, pings come every 10 ms. A server is unsteady if, within 4 s, three stalls took 15% of the time on each of two links, and none of its links is clean.
It then tells its clients, gives up the lead, and tells the leader, who has the other servers warn their clients off. That lasts for 20 s after the last evidence.

- **Pings have connections of their own.** On a busy one, the next packet reveals a loss at once, while a client with one request under way waits 200 ms for TCP's timer.
- **A ping is timed from when it was due,** since a process that stands still sends none.
- **The gaps are random.** With a fixed 200 ms, the test's server that ran for 20 ms in every 200 was never caught: each ping ended just as it began to run, so the next was due then too.
- **Against a stampede,** a witness counts only if it is steady and has a clean link itself, so of three servers only one is left at a time. And a server that uses over 60% of its cores is overloaded, and keeps its clients.
- **A ping that fails counts for nothing.** Outages have their own remedies, and a server that was cut off would otherwise be shunned just when it is back.

Under 1,400 operations a second, with real losses made by nftables, in one run each:

| fault | at b2cf8374 | the last slow call was due after |
|---|---|---|
| a follower runs for 50 ms in every 500 | throughout | under 3.3 s |
| a follower loses 5% of its packets each way | throughout | under 3.4 s |
| the committer does | 39 of 40 seconds | under 3.3 s, with a handover |

## What is missed

It takes three running servers to say whose fault a stall is. A loss only between the clients and one server is not seen, and neither are stalls of under 75 ms.
A loss is found by chance, so a rare run takes over 5 s. A command that has just started knows of no verdict, and may spend its first second with that server.

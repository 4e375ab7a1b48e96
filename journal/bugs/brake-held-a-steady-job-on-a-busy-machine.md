# The brake held a steady job back on a busy machine

**How it showed.** A job made 7,500 operations a second on three connections, beside a loop of `coppice stat`. Two busy loops shared the cluster's two cores.
b2cf8374 answered it all at a write p99 of 84 ms. With the [brake on clients](../storms.md), the median write took 1.4 s.

**Cause.** Any light client made the job's connection a storm, by being the median. One probe that the machine had delayed then cut its limit, down to 500 requests a second for each core.
The rule that a borne rate is never cut did not help: a meter learns that rate only while it is not slowed.

| rule | answered a second, with two busy loops | with six |
|---|---|---|
| b2cf8374, which has no brake on clients | 7,500 | 7,500 |
| reads average 8 ms | 6,077 | |
| three reads in a row wait 8 ms | 6,564 | 5,329 |
| that, and a floor of 2,000 for each core | 7,500 | 7,500 |

Each is one run. We expected the third row to do, but a busy machine also delays many reads in a row. The floor was not measured by itself.

Two options were not built. If a slowed meter learned too, a real storm would raise its own floor until reads were always late. And a server's own use of its processors misses a storm that fills the committer's.

**Fix.** The last row. A server still cannot tell why reads are late, so a client that is above the floor can be slowed for the machine's fault. So can a token, as at b2cf8374.

**Test.** The cases "a busy machine" and "a swamped machine" of `crowd.TestTheBrake`.

# Dating commits when one clock is wrong

**The problem.** The committer's clock dated commits, and expiry compares those dates. One write under a clock that was a year ahead emptied the trash
and the history, and left the log dated ahead for two years. A clock that is behind is as bad on an idle tree: it dates new trash as old.

Only the last option was built (91cbbbf). The others were argued.

| option | |
|---|---|
| Commit time may advance only as fast as the committer's monotonic clock. | After a restart or a week's idleness, nothing says how much time has passed. The log stays behind, so files get wrong times and new trash is dated as old. |
| The median of the members' clocks. | It leaves one member, or two of three, without a majority. |
| The newest commit's time breaks a tie. | It is stale just when it is needed, and then sides with the clock that is behind. |
| **The median of the members' clocks and the store's.** | The store dates every answer, and a server that can commit can reach it. |

Every 5 s a server takes the median, and between votes it counts on its monotonic clock. If the witnesses are even in number, the time so far is one more.
At the first vote there is none, and the store counts twice; if the two disagree, a server that has fellow members [waits for one](bugs/a-first-vote-believes-the-store.md). A server commits nothing before its first vote. `recover` dates its commit as the one before it, and reads no clock.

The store tells the time only to the second, so a server's own clock stands for the median while it is within 2 s. The first draft asked no more than that. With
one member, a clock that gained a second at each vote would have dragged the time along without limit, as the time so far was a witness too. Now another witness must be close as well.

A majority is followed at once and without a limit on the step, so that a machine that was suspended does not stay behind. If most clocks are wrong together, things still expire early.

**On real processes,** the only member of `coppice dev` was restarted with its clock a year ahead, and given one write and a collection. At 534ab77 the trash was
empty and the new directory was dated next year. Now the trash kept its item, the date was right, and `status` named the clock.

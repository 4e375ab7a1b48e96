# A loop over the output of ls swallowed an arrival

**Found by** an independent test of the guard against [arrivals](../arrivals.md).

**How it showed.** `find | xargs -n1 rm -rf` took a result that was moved into a later directory. Both exited 0.

**Cause.** An earlier command's listing began no delete, lest plain clean-ups be refused.

**Fix.** It does now, also from within `$(ls | sort)`. The clean-ups are told by where their files came from.

**Test.** `mount.TestADeleteThatIsUnderWayLeavesWhatIsMovedIn`, and `slow-deletes` in the outside check.

**Cost.** After `ls` and one removal, `rm -r` is refused once for what others have moved in during the next minute. A mount reads the ancestors of each process that lists, once.

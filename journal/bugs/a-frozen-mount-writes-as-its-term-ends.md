# A frozen mount writes by a stale walk as its term ends

**This is open.** It breaks assumption 9 of [the promises](../../docs/design/promises.md), by which a frozen clock harms reads alone.

**How it showed.** The author of [vouching](../announcements-built.md#what-rests-on-a-clock) found it by reading. Tests then showed it in simulated time, with the real cache and committer; no real machine was frozen.
A mount's clock stands still just before a vouch or its lease ends, and `/a` is moved. The mount wakes, and `chmod /a/b/c` walks from memory. The term ends before or during the next request, and `/moved/b/c` is changed.

**Cause.** A mount takes a walk for stale only if a server says that its term is over while it still lasts by the mount's clock. Once both say that it is over, the evidence is gone.
A lease gets that near its end only after about 3 s without a renewal. Every vouch does.

**What was tried.** To judge by where the directory is now. A vouch was remembered for a second after its term, and the next request about its directory failed if that was elsewhere.
That mended both cases of a vouch, and neither of a lease. With no freeze at all, it cost this:

| case | before | with the rule |
|---|---|---|
| A directory is opened and moved, and then has its mode changed, or a name looked up in it. | It follows the move, as P49 promises. | It is refused, which a mount gives as `ESTALE`. |
| The mount then writes somewhere else. | It succeeds. | It is refused, after a second. |
| A directory is opened, and has its mode changed a term later. Nothing has moved. | no read | one read |

The second could be avoided with a mark for each directory. The first is the hard one: a FUSE request does not say whether it follows a walk or comes by a descriptor, and Linux repeats only the former.

**Not tried.** A mount could read `/proc/TID/syscall` to tell those apart, where it may. Or it could stop answering from memory some time before a term ends, which covers only walks that are shorter than that, and costs reads.

**Test.** `leases.TestAFrozenMountWritesNothingAsItsVouchEnds` and `leases.TestAFrozenMountWritesNothingAsItsLeaseEnds` are expected to fail. A fix must also pass `leases.TestAnOpenDirectoryFollowsAMoveJustAfterItsWalk`.

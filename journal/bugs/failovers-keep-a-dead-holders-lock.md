# Repeated failovers keep a dead holder's lock

**Found by** the [simulation](../simulation.md) with rival committers, and then by an independent test on real processes, in which a lock waited 84 s.

**How it showed.** While failovers came under 12 s apart, a dead client kept its lock. It lost that once they had ended.

**Cause.** Each epoch counts a holder's silence from nothing, and adds 4 s in which to find the new committer.

**Still open.** A new committer cannot know how long a holder was silent before, since renewals and knocks reach only the old one's memory.
To carry the count over, each silence and each end of one would have to be committed, which is a new format. And a live holder that is slow to find two committers in a row would lose its locks.
A shorter grace would only move the bound, at that same risk. The wait costs time, and never lets two hold one lock.

**Test.** `TestADeadHolderLosesItsLockThroughRepeatedFailovers`, which is expected to fail.

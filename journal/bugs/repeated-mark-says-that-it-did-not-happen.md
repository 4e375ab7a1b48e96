# A repeated mark said that it had not happened

**Found by** an independent test of the fixes to marks.

**How it showed.** A transaction with `Tx.Mark` ended in `ErrUnknown`, and had been applied. The client lost its lease, and repeated the transaction while the store stalled. That gave `ErrUnavailable`, which says that it never happened.

**Cause.** `markChange.commit` takes a lease before it asks about the earlier attempt, and returned that step's error as it was.

**Fix.** While the transaction is still in doubt, any error of its repeat is `ErrUnknown`. One place in `Tx` decides that, for a mark and for a finish.

**Test.** `TestAMarksCallInDoubtCanBeRepeated`, "after the lease".

**Cost.** None.

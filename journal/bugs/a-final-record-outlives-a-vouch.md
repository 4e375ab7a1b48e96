# A final record outlives an operator's word, and forks the root

**How it showed.** b stopped cleanly and left its record with a. a was cut off, an operator vouched truly for b, and b and c wrote on. Later b lost
its disk while c was down, and a came back. b reclaimed the old record, and a and b served an old root.

**Cause.** The record is sound only while its node has done nothing since. Vouching let the node serve without the holder hearing of it.

**Fix.** A stopping node notes its holders on its disk before it leaves them its record. It accepts an operator's word only once a holder has voided
the record, or the operator names a holder with `--stopped`. Nothing else can do: to a and the new b, the end of this story looks just like a clean
restart while c is dead. An expiry was weighed, and would have rested safety on clocks.

**Test.** `TestAFinalRecordIsVoidOnceItsNodeHasBeenVouchedFor` and the two tests beside it. `model/register.pml` has the step, and fails with
`-DRETIRE -DVOUCH_FREELY`.

**Cost.** A clean stop writes the disk once more. The record on disk has one more field, and the protocol one more call. If the holder is the member
that is gone, the operator has to say so.

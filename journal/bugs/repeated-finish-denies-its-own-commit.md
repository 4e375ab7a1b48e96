# A repeated finish denied its own commit

**Found by** an independent test of the Go SDK.

**How it showed.** `Mark.Finish` with a move ended in doubt and was applied. The repeat said `ErrNotFound`.

**Cause.** Each attempt had a new identity.

**Fix.** A mark keeps its transaction in doubt, with a ticket. A repeat sends that first.

**What lost.** The first try left a bare finish unknown for good as well, which four older tests caught.

**Test.** `TestAMarksCallInDoubtCanBeRepeated`, in `client/clustertest`.

**Cost.** Once the servers have forgotten the outcome, a repeat that changes more than the mark stays unknown.

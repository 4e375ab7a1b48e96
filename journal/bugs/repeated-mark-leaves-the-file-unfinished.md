# A repeated `Client.Mark` left its file unfinished

**Found by** an independent test of the Go SDK.

**How it showed.** The call ended in doubt and was repeated. After `Finish` the file was unfinished for good.

**Cause.** The first attempt was left as a dead writer, whose name the repeat did not share.

**Fix.** The client remembers that name, and the next call for the path goes on under it.

**What lost.** To finish the first attempt would let a part that its `Before` had put, or that it had resumed, pass for whole.

**Test.** `TestAMarksCallInDoubtCanBeRepeated`, in `client/clustertest`.

**Cost.** Up to 4,096 such names in memory.

# A committer whose log could not be written stopped all writes

**Found by** an independent test of the core.

**How it showed.** The leader's disk hung, with its log on it. After its epoch next ended no write was answered, though two members were well.

**Cause.** It logged before it resigned, and waited there for good, while its heartbeats went on.

**Fix.** Package `logwriter` waits a second for a line, and then drops and counts lines until the log moves again.

**Rejected.** A queue in the background, which would lose the last lines of a process that exits.

**Test.** `TestALogThatNobodyReadsHoldsNothingUp`.

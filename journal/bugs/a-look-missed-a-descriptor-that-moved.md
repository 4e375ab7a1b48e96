# A look missed a descriptor that was being moved

**Found by** reading the code, in the search for [a chance failure](a-reaped-writer-passed-for-alive.md).

**How it showed.** A look took a shell's output for closed, so that a kill before the next look left it whole.

**Cause.** During `echo >&2` a shell keeps its output as descriptor 10, and then moves it back to 1. The look read 1 before that move, and 10 after it.

**Fix.** Descriptors are read from the highest down. Looks beside such a move missed the file in 26 of 2,794 tries before, and in 0 of 3,149 after.
A look remains a sample: a move upwards between the listing and the reading still escapes that one look, as does a file that is opened after it.

**Test.** `workspace.TestADescriptorThatIsMovedDownDuringALookIsFound`.

**Cost.** None.

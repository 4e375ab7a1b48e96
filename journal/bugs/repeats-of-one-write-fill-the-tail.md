# Repeats of one write fill the tail for good

**How it showed.** After 16,384 repeats of an answered write, with no other write between, all writes were refused as overloaded, also after a restart.

**Cause.** A repeat is answered by a commit that changes nothing. Those counted towards the tail's bound, but not in the separate count that makes a checkpoint due.

**Fix.** That second count is gone. A checkpoint is due by the tail's own fill.

**Test.** `TestRepeatsOfOneWriteDoNotFillTheTailForGood` in `engine/commit`.

**Cost.** None.

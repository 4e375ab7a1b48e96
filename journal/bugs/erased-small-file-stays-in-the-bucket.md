# A discarded small file stayed in the bucket

**How it showed.** After `rm`, `trash empty` and `gc --audit`, a search of the bucket still found the file's bytes.

**Cause.** Its pack was nearly all alive, and so was never copied.

**Fix.** See [erasure](../erasure.md).

**Test.** `gc.TestDiscardedBytesLeaveTheBucket`. All five of its cases fail without the rule.

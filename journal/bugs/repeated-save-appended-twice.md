# A save that was tried again with the same transaction appended twice

**How it showed.** `SaveTo` was refused, and succeeded when called again with the same `Tx`. The file had the line twice.

**Cause.** It added its patch to the caller's transaction.

**Fix.** It works on a copy.

**Test.** `client/clustertest/repeated_save_test.go`.

**Cost.** None.

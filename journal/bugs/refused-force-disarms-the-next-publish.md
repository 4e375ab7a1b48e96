# A refused `--force` took the checks from the next `--publish`

**Found by** an independent test of tasks.

**How it showed.** `--publish WORK --force /other` was refused by a quota. A plain `--publish WORK` then overwrote a colleague's file in `/other`. That broke P2 and P94.

**Cause.** Force wrote the new directory and version over the task's own in its record, before it tried.

**Fix.** Those never change. The record has another field for where the last attempt went, which serves only to ask whether that has landed.

**Test.** `workspace.TestARefusedForceChangesNothing`.

**Cost.** None.

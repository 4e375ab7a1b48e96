# A save that was sent again replaced a later file

**Found by** an independent test of mounts under faults.

**How it showed.** A mount sent the failed save of an open file again by itself, over what another mount had written since.

**Cause.** Only the resend of a closed file was careful.

**Fix.** Both are. After a conflict the save waits for the program's next sync or close, or for `resave`.

**Test.** `TestASaveThatIsSentAgainLeavesALaterChangeAlone`.

**Cost.** None.

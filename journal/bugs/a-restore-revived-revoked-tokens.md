# A restore revived revoked tokens, and preferred an incomplete backup

**How it showed.** A token that was revoked after the backup read the restored tree. Beside a sound backup, a newer incomplete one was taken, with exit code 0.

**Cause.** The catalog came back as it was, and the newest backup was the default.

**Fix.** A restore [suspends every token](../token-lifetimes.md), and refuses an incomplete backup unless a flag names it.

**Test.** `TestARestoreRevivesNoRevokedToken`, `TestAnIncompleteBackupIsRestoredOnlyIfThatIsAskedFor`.

# `token revoke` returns before it has dropped the token's locks

**How it showed.** A revoked token with 2,000 locks still held most of them. They went at 128 a second.

**Cause.** One end of a claim lease removes 64 claims, and the server ended each lease once.

**Fix.** It ends them again until their rows are gone, also those that had ended before.

**Test.** `TestARevocationDropsEveryLockBeforeItReturns`.

**Cost.** The command takes a commit for each 64 claims of a lease.

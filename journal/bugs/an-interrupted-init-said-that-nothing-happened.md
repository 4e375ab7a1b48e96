# An interrupted `init` said "it did not happen"

**How it showed.** It was interrupted when a member had taken the register's first record, and exited with 7.

**Cause.** An ended context counts as unavailable.

**Fix.** Once it has begun to make the register, it exits with 8, and says to run it again.

**Test.** `cli.TestAnInterruptedInitDoesNotSayThatNothingHappened`.

**Cost.** None.

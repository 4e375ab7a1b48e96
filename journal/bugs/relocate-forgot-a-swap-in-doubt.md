# `relocate` could say "it did not happen" with a swap on its way

**How it showed.** The outcome of its swap was unknown, so it tried again, and then the new store did not answer. It reported only the second failure.

**Cause.** The doubt outlived the lack of a quorum, but no other error.

**Fix.** It outlives every error, and the command exits with 8.

**Test.** `server.TestARelocationInDoubtStaysSoIfItsNextTryFails`.

**Cost.** None.

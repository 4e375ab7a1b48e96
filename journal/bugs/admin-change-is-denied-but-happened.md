# A change of administration was called denied, though it had happened

**Found by** an independent test of the core.

**How it showed.** A server died after it had passed on `token renew`. The caller's token was revoked before the repeat, which exited 9.

**Cause.** `doubtful` looked only at the last attempt.

**Fix.** `admin.change`, which all such calls use, remembers an attempt that got no answer. Any later failure is then an unknown outcome.

**Test.** `TestAChangeWhoseAnswerWasLostIsNotCalledRefused`.

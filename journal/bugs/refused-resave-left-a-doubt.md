# A refused resave made the bytes unsavable

**How it showed.** After one refusal, `resave` said "outcome unknown": at once under another token, or else after ten minutes.

**Cause.** A save's identity goes into the record before it is sent, and stayed there after a refusal.

**Fix.** It is taken out as soon as the save is known not to have happened.

**Test.** `client/clustertest/resave_again_test.go`.

**Cost.** One more sync of the record after a refusal.

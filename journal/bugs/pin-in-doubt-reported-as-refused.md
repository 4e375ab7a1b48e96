# A pin that may exist was reported as not taken

**How it showed.** Found by reading. `PinFor` said "unavailable", which means that nothing happened, when its answer was lost.

**Cause.** It shared the rule of leases that are useless without their id. This pin holds its version for days all the same.

**Fix.** It reports `ErrUnknown`.

**Test.** `TestAPinThatMayExistIsNotReportedAsRefused`.

**Cost.** None.

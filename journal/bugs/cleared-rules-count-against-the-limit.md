# Cleared rules counted against the limit on rules

**Found by** an independent test of the operator's tools.

**How it showed.** After 4,095 rules had been cleared beneath another, none could be set.

**Cause.** A cleared rule leaves a row until the rule above has given its path the full time.

**Fix.** Those rows have their own bound, of 65,536, and a directory that has gone leaves none.

**Test.** `gc.TestClearedRulesLeaveRoomForOthers`.

**Cost.** Beyond that bound, `expire clear` is refused until older rows have lapsed.

# Removals by name were taken for one delete

**Found by** an independent test of the guard against [arrivals](../arrivals.md).

**How it showed.** `make`, two separate runs of `xargs`, and a script whose child had its own session got `EBUSY` with no race.

**Cause.** As in [the clean-up of a second task](clean-up-of-a-second-directory-is-refused.md). And a move was told only to the ancestors in the mover's session.

**Fix.** The same, and all ancestors are told.

**Test.** `mount.TestScriptsRemoveWhatArrivedBeforeTheyLooked`.

**Cost.** None beyond that one's.

# A restore put a private job's output into an open directory

**Found by** an independent test of the fixes to restores.

**How it showed.** A run of mode 0700 was removed under a writer, and made again with 0755. `trash restore` kept its other files back, but put the writer's output there.

**Cause.** Only directories that were newer than an item were compared with their forerunners. The item of a writer's save is dated by that save, and not by the removal.

**Fix.** `departureOf` finds the removal, and that dates both the comparison and the search for missing parents.

**Rejected.** To date the item by the file's birth. A run that was renamed since would pass for another directory, and its restore be refused.

**Test.** `mount.TestTheOutputOfAPrivateRunIsNotRestoredIntoAnOpenOne`. The first fix missed a removal of which the token sees only the id: `access.TestASavedItemStaysPrivateThoughItsRemovalIsHidden`.

**Cost.** A listing of the trash, from the save back to the removal, for each such item that does not replace its own earlier state.

# A resave to a restored log appended twice

**Found by** an independent attempt to break the homes.

**How it showed.** `coppice resave KEPT PATH` doubled what had been saved to the trash before.

**Cause.** Only saves without a path had their old edits left out.

**Fix.** Any file that has the writer's record takes only the new ones.

**Cost.** None.

**Test.** `mount.TestAKeptSaveThatIsSentToItsRestoredLogAppendsNothingTwice`.

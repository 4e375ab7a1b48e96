# The console released a version that it had not shown

If a script had given a name anew since the page was drawn, the button beside the old version released the new one.

**Cause.** The request carried only the name.

**Fix.** `ReleaseVersion` has an optional version, and the committer refuses it as a conflict if the name is of another. The console always sends it. A look beforehand would have left the same race, only shorter.

**Test.** `TestReleaseTakesOnlyTheVersionThatWasShown`.

**Cost.** One more field in the protocol.

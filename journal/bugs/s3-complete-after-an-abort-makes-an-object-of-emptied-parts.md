# A completion that raced with an abort made an object of emptied parts

With tokens that may not delete, a Complete that raced with another token's Abort answered 200 for an object whose copied part was empty.

**Cause.** Such an abort takes the label off the upload's directory and empties the copied parts. The completion checked the label once, and then read the parts at a later version.

**Fix.** `endUpload` checks the label at the version that it reads the parts at, and that its transaction is guarded by.

**Test.** `TestACompletionThatRacesWithAnAbortMakesAWholeObjectOrNone` puts the abort between the two.

**Cost.** One more read in each completion and abort.

# A resumed `fsck --imports` skipped what had been checked without that flag

**Found by** an independent test of the operator's tools.

**How it showed.** It printed "damaged 0" over 40,000 lost objects.

**Cause.** A landmark recorded `--data`, but not `--imports`.

**Fix.** It records both. Those of older releases count as checked without.

**Test.** `TestAResumedCheckSkipsOnlyWhatWasCheckedAsDeeply`.

# An open directory of `View.FS` took no pin

**Found by** an independent test of the SDK.

**How it showed.** A slow series of `ReadDir(n)` failed as expired.

**Cause.** Each call was a listing of its own, too brief to pin.

**Fix.** The directory pins its version from the first call that leaves entries, until it is closed.

**Test.** `TestADirectoryThatIsReadSlowlyPinsItsVersion`.

**Cost.** Two writes for a directory that stays open for over 3 s.

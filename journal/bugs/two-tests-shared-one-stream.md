# Two tests shared one wrapper among a client's streams

**How it showed.** At a load of 200 on 32 cores, the race detector reported races in `TestAWriteThatIsOnItsWayDoesNotCommitAfterItsLockIsReleased` and `TestAGrantUnderALeaseThatHasBeenGivenUpIsNotHeld`.

**Cause.** The starved client opened a second stream, and the test put that in the wrapper which the first was still reading. The SDK had no race.

**Fix.** Each stream has a wrapper of its own. The stories and their checks are as they were.

**Test.** The same two. A second stream is not staged.

**Seen in the same run, and not mended.** Some other tests of that package missed their deadlines, and `TestWithoutQuorumAWriteIsKnownNotToHaveHappened` hung in its last read,
probably because its survivor had not yet applied the write. They need their servers to get a core within seconds.

# A read failed as expired before it had pinned its version

**How it showed.** In the outside check's `collector`, whose history is 2 s, a `ReadFile` on servers that had just started failed as expired.

**Cause.** A read pinned its version after 3 s, however short the history was. And while no server answers, it can pin nothing.

**Fix.** A server's hello tells the length of the history, and a read pins after a quarter of that, if that is sooner. If the version goes all the same, an open file is read on at
the newest version, provided that its stamps show that neither it nor its path has changed (`client/source.go`). A `ReadFile` of the newest version starts again, since it has handed nothing over.
Sooner pins more often meet the end of their read, so a request for one is no longer cut off then: the pin is dropped when it has been granted.

**Tests.** `client.TestAnOpenFileIsPinnedWellWithinTheHistory`, `TestAPinThatIsGrantedAfterItsReadHasEndedIsDropped` and `TestReadFileStartsAgainIfTheNewestVersionExpires`. In `clustertest`, `TestAnOpenFileOutlastsAHistoryThatEndsBeforeItsPin`,
`TestAnOpenFileWhoseVersionHasGoneIsReadOnlyFromTheSameFile` and `TestASessionIsToldHowLongTheHistoryIs`.

**Cost.** A field in the hello, and a lookup in memory for each version on each server. With a history of under 12 s, more reads spend two writes on a pin.

**What remains.** A reader that can commit nothing for about as long as the history lasts is as one whose pin has run out: if its file has changed too, it is told "expired".

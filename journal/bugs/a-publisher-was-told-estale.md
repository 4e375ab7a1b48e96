# A program that published its open draft by a rename got ESTALE

**How it showed.** Two mounts each renamed an open draft over one name, wrote the rest, and closed. The first one's `close` failed with `ESTALE`, which the former mount did not do. Its output was in the trash.

**Cause.** With ids, a rename over a file removes it. The mount excused that only if the file had nothing left to save.

**Fix.** It also does if the file was renamed on this mount while open, and another file now has the name (`takenAway` in `mount/release.go`).

**Test.** `mount.TestAnOpenDraftThatIsPublishedMayBeWrittenOnAfterTheNextHasTakenItsName`, and the load `publish`.

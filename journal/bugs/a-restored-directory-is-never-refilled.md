# A restored directory was never filled in

**Found by** an independent test of [the placeholders](one-lost-directory-stops-all-writes.md).

**How it showed.** A directory with a placeholder went to the trash, and was restored. It stayed corrupt when its block came back, and would have been lost with the release of its version.

**Cause.** A restore gives new ids. The server took the old id's end for the end of its work, and deleted the row.

**Fix.** A row stays until the versions are released. If its id has gone, the server fills in whatever directory is at its path. The manual now has the restores come before the last `fsck`.

**Afterwards** [a search](a-copy-of-a-damaged-directory-is-never-refilled.md) took the place of the rows.

**Test.** `TestALostDirectoryStopsNoOtherWriteAndComesBackWhole` in `cli`.

**Cost.** A lookup for each row in each round, until the release.

# An open file was patched into the one that a restore of `/` had put there

**How it showed.** After `coppice restore --from V /`, a descriptor that had been open before wrote into the restored file.

**Cause.** The root keeps its node when it is restored, and its children keep their stamps, so a lookup took them for the old ones.

**Fix.** No directory above a child of the root can have moved. So `sameEntry` requires of such a child that its whole path is no newer than the node's place. All beneath follows from that.

**Test.** `TestAFileThatWasOpenBeforeARestoreOfTheRootIsNotTheRestoredOne`.

**Cost.** None.

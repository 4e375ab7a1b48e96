# Two jobs that published one name got a mix of both files

**How it showed.** Two mounts renamed their open files to one name at the same moment, or one created it exclusively, and both wrote on.
The file became `BBBBBBBBBBAAAAAAAAAA`, and no call failed. A save beside a restore of `/` likewise went on into the restored file.

**Cause.** Both writes fell in one commit. The first took its path and version for its own file, and that version showed the second's.

**Fix.** The second write now waits for the next commit: see [exact-versions.md](../exact-versions.md), which also gives the cost.

**Test.** `mount.TestTwoJobsThatPublishOneNameDoNotMixTheirFiles`, `commit.TestASaveAndAReplacementOfTheRootDoNotShareAVersion`, and at random `commit.TestNoWriteIsDisturbedWithinItsVersion`.

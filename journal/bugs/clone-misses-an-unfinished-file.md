# `cp` and `version create` missed a mount's copy of an unfinished file

**Found by** an independent test of the mounts.

**How it showed.** A mount's `cp` of a file that was being written is unfinished. A clone, a restore or a named version of its directory did not notice.

**Cause.** Such a file had only a count of nameless writers, which the directories above do not add up.

**Fix.** It gets the record of a dead writer, as does an unfinished item that a save makes. Files that earlier releases marked are still found only by `find`.

**Cost.** 41 bytes in such an entry.

**Test.** The scenario of this name.

**A second cause.** The scenario went on failing now and then. `version create` held its result in a buffer until after the warning, so a reader that stopped at the warning killed it by `SIGPIPE`. The result is now written first.

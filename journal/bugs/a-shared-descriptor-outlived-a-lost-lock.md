# A write through a shared descriptor outlived a lost lock

**What happened.** On a mount with `--allow-other`, one user opened and locked a file, and another wrote through that descriptor, as a daemon does after it drops its rights, or `flock 9; sudo CMD >&9`. The mount was cut off, and the lock went to another client. The write then landed.

**Cause.** A [lost lock stops its holder's user](../lost-locks.md), and a write counted only as its caller's.

**Fix.** A write is also that of the user who opened its descriptor, and a lock that is taken through another user's descriptor binds everybody. To count all who have the file open would have stopped a neighbour in a shared log or database.

**Test.** `TestALostLockFencesADescriptorThatTwoUsersShare`.

# On a mount in a container, anybody's read lifted a delete's guard

**Found by** a reading of the guard. It was a known issue of 2802e2b1, and an independent test then showed it on real processes.

**How it showed.** A user deleted a run from outside the mount's PID namespace. A result was moved in, another program of that user read it, and the delete took it.

**Cause.** Linux gives all such callers the number 0, so the read counted as the remover's own.

**Fix.** Such a read counts as one that has raced with any delete that is under way, as such a move already did.

**Cost.** There, a consumer that also removes other files is refused even the jobs that it has read, until it pauses for a minute.

**Test.** `mount.TestADeleteByAnUnnamedProcessLeavesWhatAnotherMovesIn`.

# Jobs that emptied a file and then locked it were mixed

**Found by** an independent test of 2802e2b1, of what the documents admit.

**How it showed.** Two jobs on two mounts opened one file with `O_TRUNC`, took its lock in turn, and wrote. No call failed, and a whole file had the start of one output and the end of the other.

**Cause.** A lock takes a descriptor on to the newest content, and nothing remembered that it had meant to begin anew.

**Mend.** Such a descriptor either empties the file again, or leaves it unfinished and is told: see [the decision](../emptiers-that-lock.md).

**Tests.** "a writer's own lock" and the cases after it in `mount.TestTheLastToEmptyAFileOwnsIt`, and the scope `lockers-that-empty` of `mount.TestEveryShortStory`.

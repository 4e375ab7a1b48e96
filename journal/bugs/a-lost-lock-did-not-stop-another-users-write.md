# A lost lock did not stop another user's write

**Found by** an independent test of 2802e2b1, of what the documents admit.

**How it showed.** A user ran `flock LOCK sudo tee counter`. Her mount stalled for 12 s, and another machine took the lock and raised the counter. Root's write then landed over that, and both commands exited 0.

**Cause.** A lock bound only the writes of its holder's user.

**Mend.** It binds its whole mount again: see [the decision](../lost-locks.md#every-user-again). A move of a directory above a lapsed lock no longer loses it.

**Tests.** `mount.TestALostLockFencesEveryUser`, and "a move above it" and "a restore above it" in `commit.TestALostLockIsResumedUnlessSomethingCameBetween`.

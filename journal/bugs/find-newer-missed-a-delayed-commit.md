# `find --newer` missed the files of a delayed commit

**Found by** an independent test of the clients, as a lead.

**How it showed.** By the code: a commit that waits for the store is dated before anybody can see it. A search during the wait lacks its files, and one for what is newer than that moment left them out too.

**Cause.** The history records such delays, but `find` used it only for entries with no change time of their own.

**Fix.** An entry that was put in place by a version which was published after the time is newer. Delays of under a second are not recorded, so the help points pollers to `watch`.

**Test.** `TestFindTakesForNewerWhatADelayedCommitHasBrought`.

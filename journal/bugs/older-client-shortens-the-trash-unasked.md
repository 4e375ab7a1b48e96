# An older client shortened the trash without consent

**Found by** an independent test of upgrades.

**How it showed.** `gc --trash 1s` from a binary of format 5 exited 0, and the next collection ended the trash.

**Cause.** Only the command asked for `--shorten`.

**Fix.** The request carries the consent. The server checks it against the times that its commit replaces, so a race with another admin is covered too.

**Test.** The test of a shortened history in `client/clustertest/late_pin_test.go`.

**Cost.** No older client can shorten them, even with `--shorten`.

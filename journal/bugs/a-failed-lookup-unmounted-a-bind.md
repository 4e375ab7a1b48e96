# A failed lookup unmounted a read-only bind

**Found by** a run on Debian's 5.10 and 6.1.

**How it showed.** One `stat` met `--timeout`, or an ended token. The binds inside the mount were then gone, and `rm` removed the raw data that one had protected.

**Cause.** Linux takes nearly any error of a repeated lookup for a name that is gone.

**Fix.** Where something is mounted at or beneath the name, the error is `ENOMEM`, which Linux exempts. See [older kernels](../older-kernels.md#a-failed-lookup).

**Cost.** The error is misleading there, so the log has the true one.

**Test.** `TestAFailedLookupUnmountsNothing`, and `.ci/kernel-checks/submounts`.

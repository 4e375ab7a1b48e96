# `sync --get` opened a group's files to the caller's own group

**Found by** an independent test of the mends of `sync`.

**How it showed.** After `mkdir w`, a directory of mode 2770 was synced into `w`. That got mode 750 and kept the user's own group, whose members read everything.

**Cause.** [The mend for syncs in both directions](sync-both-ways-locks-the-group-out.md) let the user's own group stand for any other.

**Fix.** A directory that was open to all gets the source's group. One that was not keeps its own, since it may hold other files, and what is copied into it is left to the source's group alone. A shield by itself was rejected, since the next sync would carry its narrow modes back.

**Test.** `TestASyncShutsACopyToThoseWhoCannotReachItsSource`, in `internal/frontend/mirror/clustertest`.

**Cost.** None.

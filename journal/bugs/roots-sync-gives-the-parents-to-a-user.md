# Root's copy gave its missing parents to a user

**Found by** an independent test of the clients.

**How it showed.** `sync liver /projects/liver` made `/projects` with the owner of `liver`.

**Cause.** The directories on the way to a new one get that one's owner.

**Fix.** If the top names an owner or a group, its parent is made first, as the caller's.

**Test.** `TestRootsCopyGivesAUserOnlyWhatWasTheirs`, in `internal/frontend/mirror/clustertest`.

**Cost.** A lookup, and perhaps a commit.

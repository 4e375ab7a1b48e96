# Syncs in both directions locked a group out

**Found by** an independent test of the mends of `sync`.

**How it showed.** A user synced into a directory of mode 2770, back, and in again. All was then private on both sides.

**Cause.** [The mend for modes](sync-publishes-a-private-file.md) took the user's own group for one that could not read the source.

**Fix.** A difference of groups changes no entry whose content is the same. A replaced local file of the user's own group gets the source's.

**Test.** `TestASyncShutsOnlyWhatIsItsCallers`, in `internal/frontend/mirror`.

**Cost.** None.

# `sync` shut other users' files

**Found by** an independent test of the mends of `sync`.

**How it showed.** A user with umask 077 fetched a shared directory and synced it back. Her colleagues' untouched files became private.

**Cause.** [The mend for modes](sync-publishes-a-private-file.md) narrowed every entry, whoever owned it, and took a umask for a chmod.

**Fix.** Only the caller's own entries are changed, and no shared top. Rights that the umask explains are not taken from what is unchanged, or another's. Where a directory stays more open than its source, what is copied into it is shut instead.

**Test.** `internal/cli/testdata/sync.txt`, and `TestASyncShutsOnlyWhatIsItsCallers`, in `internal/frontend/mirror`.

**Cost.** With umask 077, a `chmod 600` reaches the tree only with new bytes, and only for the caller's own file.

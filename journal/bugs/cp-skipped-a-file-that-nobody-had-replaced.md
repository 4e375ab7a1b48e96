# With --cache, cp skipped a file that nobody had replaced

**How it showed.** On a mount with `--cache`, `echo x > f; chmod 600 f; cp f g` failed with "skipping file 'f', as it was replaced while being copied". So did a copy of a file that had been synced and then closed. No other client was needed.

**Cause.** A `chmod`, or a finish on its own, changes the entry's stamp, so the next lookup gives the file a new node. A file that was made by a plain create, or moved, then gets another inode number.
Without a cache that happens in the `stat` that `cp` makes first. With one, the `stat` was answered from memory, and the number changed in the open.

**Fix.** The name of a file whose number would change is not remembered (`mayBeRenumbered` in `mount/recheck.go`).

**What is left.** Inode numbers still [do not last](../../docs/guide/rules.md#what-is-not-supported), and a remembered `stat` is stale. So `cp` can still give this error if another client has replaced or moved the file or its directory,
or if a mount that may not trace its callers has itself moved and changed it.

**Test.** `mount.TestWithACacheAStatAndAnOpenAgreeOnTheNumberOfOnesOwnFile`.

**Cost.** With `--cache`, a `stat` of such a file asks a server.

# The part that a killed fetch left was synced as a whole file

**Found by** an independent test of the clients.

**How it showed.** `sync --get` met SIGHUP. Its half-written temporary file stayed, and the next `sync` stored it in the tree.

**Cause.** Such names were taken for the user's.

**Fix.** `sync` and `put -r` pass over them. `sync --get` removes those that nobody is known to be writing.

**Test.** `TestThePartThatAKilledFetchLeftIsNotCopied`, in `internal/frontend/mirror/clustertest`.

**Cost.** On a network file system, which does not tell of writers, a `sync --get` can fail another that runs into the same directory.

# The part that a killed fetch left was synced as a whole file

**Found by** an independent test of the clients.

**How it showed.** `sync --get` met SIGHUP. Its half-written temporary file stayed, and the next `sync` stored it in the tree.

**Cause.** Such names were taken for the user's.

**Fix.** `sync` and `put -r` pass over them. Only `sync --get --delete` removes them.

**What lost.** At first every `sync --get` removed those that nobody had open. That failed other fetches into the same directory, between their close and their rename.

**Test.** `TestThePartThatAKilledFetchLeftIsNotCopied`, in `internal/frontend/mirror/clustertest`.

**Cost.** Without `--delete`, such files keep their room on the local disk.

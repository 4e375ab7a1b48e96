# A guarded restore passed a removal of its path

**Found by** an independent check of the promises.

**How it showed.** `restore --seen V PATH` committed although PATH had been moved away, or its parent swapped, after V.

**Cause.** The guard of a copy tests the entry that is replaced, and there was none.

**Fix.** `Client.Copy` asks whether the path was taken in V. If so it must still lead to that entry, and if not its directory must be the same.

**Rejected.** To refuse in the committer whenever the parent has changed. A deleted run could then never be restored into a busy directory.

**Test.** The script `restore_seen`.

**Cost.** One more read. If V has expired, a free path is refused. `Tx.Copy` cannot look, so its `Seen` still guards only an entry that is there.

# A copy went on in a second directory after a move

**Found by** an independent test of the clients.

**How it showed.** A directory was moved while `sync` filled it. The rest went into a new one with an open parent, and the exit code was 0.

**Cause.** Each transaction made its directories by path, with no guard.

**Fix.** A directory that several transactions use is committed first. Each of them requires that its path still leads there, and likewise for a directory that existed. That holds at any depth, and for `put -r` and Python's `upload`.

**Test.** `TestASyncDoesNotGoOnInASecondDirectoryAfterAMove`, in `internal/frontend/mirror/clustertest`.

**Cost.** A transaction waits for one more commit for each level of such directories that is new.

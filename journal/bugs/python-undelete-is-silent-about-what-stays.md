# Python's `undelete` was silent about what stayed in the trash

**Found by** an independent test of the clients.

**How it showed.** A run was removed, made again as a stub, and removed again. `undelete` brought back the stub, and said nothing of the run.

**Cause.** The bridge passed on only the version.

**Fix.** It also counts the items that the command names, and Python gives a `RuntimeWarning`.

**Test.** `test_undelete_tells_of_what_stays_in_the_trash`.

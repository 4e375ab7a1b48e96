# Moving the store left a cluster that could not start

**How it showed.** The old store's listing lagged, so the copies missed the last commits. `relocate` went ahead, and the servers stayed at "starting".

**Cause.** `relocate` accepted a place with any one commit, and the procedure did not say to wait.

**Fix.** `relocate` loads the newest version from the new place and checks it, as `recover` does. The procedure waits before each copy.

**Test.** `cli.TestRelocateTakesOnlyAWholeCopy`.

**Cost.** `relocate` takes up to a minute longer, and needs the writers to have stopped if the objects move.

**Tried.** The procedure without `gc --pause`. Collection and the expiry of the trash go on committing after the writers have stopped, so the copy lacked the newest
version, and was refused. Under load, another name for the same store was refused too, since collection deleted the version that was being checked.

**Limits.** What is committed while the command runs is left to the second copy.

# A lagging read is older than an item of the trash, or a name, that was just listed

**How it showed.** After a move to a server that lags, a client could read a version from before one that it had been told of.

**Cause.** Those two listings did not raise the version that the client has seen.

**Fix.** They do.

**Test.** `TestALaggingReadIsNotOlderThanAnItemOfTheTrashOrANameThatWasListed`.

**Cost.** Nothing.

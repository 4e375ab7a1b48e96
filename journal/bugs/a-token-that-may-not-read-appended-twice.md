# A token that may not read a file appended to it twice

**How it showed.** A token had been granted just one file, to write and not to read. Its save was applied, the answer was lost, and the outcome was then forgotten.
The next save, or `Resave`, appended the same bytes again. In the same way it finished twice, and so a dead writer's part passed for the whole.

**Cause.** Such a token's `Stat` is told of an empty file that has not changed since it was put there. The client took that for proof that the write had not been applied.

**Fix.** Whoever relies on the size or stamps of a file that seems empty confirms it with a read (`statInFull`). If that is denied, nobody can tell.

**Tests.** `TestATokenThatMayNotReadDoesNotRepeatAForgottenAppend` and `TestATokenThatMayNotReadFinishesForNoOther`, in `client/clustertest`.

**Cost.** One more read, on those rare paths. Such a token is told "unknown" even if its save was not applied, as one with a directory to write always was.

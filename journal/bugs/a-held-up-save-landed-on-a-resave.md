# A save that was held up landed on top of a resave

**How it showed.** A save with no appends was held up in a server, and ended in "outcome unknown". The program wrote over the same bytes, and that was kept.
`coppice resave` said "saved". Then the first save arrived, and the file was a blend of both.

**Cause.** A client makes its own writes in doubt void before its next save. `resave` is another process, and the record named only the saves that append.

**Fix.** The record also names the last other save in doubt (`Stray`), and `Resave` makes that void first. That includes its own earlier tries.
A write that its client no longer waits for is now answered as stale, so that `Resave` need not wait for an outcome that has been dropped.
If that save made the new, empty file, the kept appends now go to it. They were refused as if another file had taken the name. If its outcome has been dropped, they go to an empty file there that has the mode and attributes which they would give it.
At first any empty file would do. Another client's then got the kept file's owner and mode, and one that a dead writer had left was finished.
Now a resave takes a writer's place only in a file that has been there since its own mark: `TestKeptAppendsDoNotTakeOverAnothersEmptyFile` and `TestKeptAppendsDoNotFinishAnothersEmptyFile`.

**Tests.** `TestKeptAppendsGoToTheEmptyFileThatASaveInDoubtMade`, `TestKeptAppendsGoToTheEmptyFileOfASaveWhoseOutcomeWasDropped`, `TestASaveThatWasHeldUpDoesNotLandOnTopOfAResave` and `TestAResaveNeedsNoOutcomeOfASaveWithoutAppends` in `client/clustertest`.
The random stories of a Writer now give each try at a resave an identity of its own.

**Cost.** One more write for such a resave. While a file is kept, each try at saving it writes the record.

## With another token

**How it showed.** The same, after a resave with an admin's token.

**Cause.** Only the token that sent a save could make it void, and `Resave` went ahead all the same.

**Fix.** An admin of `/` may ask for a write's outcome in its token's name (`Write.of_token`). The server replaces the operations with one that is always refused.
Any other token's resave says "outcome unknown". So an admin can now resave appends that are in doubt, too.

**Tests.** `resave_by_admin_test.go`. The two tests in which another token must not resave appends in doubt now use one that is no admin's.

**Cost.** A new field in the protocol, which an older server would ignore. A token that is neither the save's nor an admin's can no longer resave over a save in doubt.

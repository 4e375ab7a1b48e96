# An import exited with 0, though objects were left out

**How it showed.** An object was stored, and its prefix imported at once. The listing lagged, so the import took no file, and exited with 0.
It also exited with 0 when it had skipped keys, such as `run/reads` beside `run/reads/index`, so a script could not tell.

**Cause.** It believed the first listing, and skipped keys were only printed.

**Fix.** The command first waits for `--settle`, as `backup` does. If it has skipped any key, it imports the rest and exits with 1.

**Test.** `cli.TestAnImportWaitsForAListingThatLags` and `TestAnImportThatLeavesAnObjectOutDoesNotSucceed`.

**Cost.** An import takes 30 s more, unless `--settle` says otherwise. One whose prefix covers the tree's own objects exits with 1, since it skips those.

**Limits.** A listing cannot show that it is whole, so this rests on `--settle` outlasting the store's lag. An object that is stored during the import may or may not be taken.

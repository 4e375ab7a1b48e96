# Seven faults of the console

**Found by** an independent test in a browser.

**How it showed.** The trash's filter missed a file that had gone with its directory. A restore did not say that newer bytes stayed in the trash. Release took a name that had gone to another directory of the same version.
`a%20b.txt` was downloaded as `a b.txt`. A preview lost a first newline, and a notice one of two spaces. After a swap for a clone, nothing was said to differ.

**Cause.** The filter compared only the items' own paths. A release was guarded only by its version. Browsers unescape a plain `filename`, drop the first newline of `pre`, and join spaces. A diff compares only contents.

**Fix.** The filter asks for a path's holders, a restore looks for newer items, a release names its directory, and an empty diff compares when the path was attached. The others are escaped or styled.

**Test.** `TestBrowserShowsWhatIsSo`.

**Cost.** One or two more requests on three pages.

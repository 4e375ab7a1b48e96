# The console compared only a token's first directory with a name

**Found by** an independent test of 2802e2b1, of the console.

**How it showed.** With a token for two directories, a comparison with a name of the second gave "That version does not keep this path".

**Cause.** The page starts at the token's first directory, and went only downwards to the one that a name keeps.

**Fix.** From there it goes to the name's directory, wherever that is.

**Test.** `TestBrowserComparesWithANameOfASecondHome`.

**Cost.** Nothing.

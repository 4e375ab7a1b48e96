# `put` denied a token that may only write

**How it showed.** With a token for `write:/inbox`, a small file could be put there. One over 64 KiB, or standard input, was denied for lack of the right to read.

**Cause.** `put` looks first, to spare an upload that would be refused. It meant to excuse a denied look, but expected the denial for one path, and it comes for the whole request.

**Fix.** If the look is denied, `put` goes ahead where the token's own grants allow the write.

**Test.** `cli.TestScripts/write_only`.

**Cost.** Such a token learns that a name is taken, or that a parent is missing, only after its upload.

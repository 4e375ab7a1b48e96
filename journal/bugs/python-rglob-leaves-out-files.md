# `Path.rglob` left out files

**Found by** an independent test of the clients.

**How it showed.** `rglob("**/*.bam")` missed the files at the top, and `rglob("*/")` gave files.

**Cause.** `PurePath.match` takes `**` for `*`, and drops a last slash.

**Fix.** The pattern is matched name by name.

**Test.** `test_rglob_finds_what_pathlib_does`.

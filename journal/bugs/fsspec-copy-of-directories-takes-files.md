# `copy`, `get` and `put` of `*/` took files

**Found by** an independent test of the clients.

**How it showed.** `fs.copy("/run/*/", to, recursive=True)` also copied the files beside the subdirectories, over any of their names. `glob`, `rm` and `mv` take only the directories.

**Cause.** The slash was stripped before the match, as fsspec's base class strips it.

**Fix.** Every call heeds it, `cat` and `expand_path` too. A copy of such a pattern that is not recursive is refused, since it would now do nothing.
The places are still worked out from all matches: fsspec drops the sources' common prefix, so a single directory would otherwise have lost its name.

**Test.** `test_a_copy_of_a_pattern_with_a_last_slash_takes_only_directories`.

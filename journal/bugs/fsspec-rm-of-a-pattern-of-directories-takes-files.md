# `rm` and `mv` of `*/` took files

**Found by** an independent test of the clients.

**How it showed.** `fs.rm("/run/*/", recursive=True)` removed the files beside the subdirectories, though `glob` gives only those.

**Cause.** The slash was stripped before the match.

**Fix.** `rm` and `mv` heed it. Copies [go on as fsspec's do](../last-slash-in-fsspec.md).

**Test.** `test_a_pattern_with_a_last_slash_takes_only_directories`.

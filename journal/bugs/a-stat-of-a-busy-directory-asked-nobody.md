# A stat of a busy directory gave a version in which a closed file was unfinished

**How it showed.** With over 16 files open beneath a directory, a read at the version of its `Stat` could refuse a file whose last `close` had returned.

**Cause.** To spare the mounts, such a `Stat` asked none of them unless its caller said so.

**Fix.** It [always asks](../cheap-closes.md#asking-fewer-mounts), unless the view is `Shallow`.

**Test.** `mount.TestOnlyAShallowStatOfABusyDirectoryAsksNoMount`.

# A writer that had finished came back as a dead one

**Found by** an independent review of open files.

**How it showed.** Two mounts appended to a log. One closed it, the log was removed, and the other closed it. The restored log had all its bytes, and was unfinished for good.

**Cause.** The item was made from a version that still named the first writer, since the last version was no longer.

**Fix.** As for [another mount's write](restored-file-lacks-another-mounts-write.md).

**Cost.** None. A file that is replaced, and then brought back by its writer, can still name a writer that finished in between.

**Test.** `mount.TestARemovedFileIsRestoredWithAllThatItsWritersHadSaved`.

# A small write makes a commit that no watcher can get past

**How it showed.** A write of 4 KiB that finished 400 marks made a commit of 100 MB.

**Cause.** The size of a commit was estimated from its requests. But a mark is finished by its number and logged by its path, which moves can make
as long as they like. A restore without a destination, and an update of a file with large attributes, log more than they say too.

**Fix.** The draft counts each change and row as it is added. A write that passes 24 MiB is undone and refused. A token that has added 8 MiB to a commit waits for the
next, and all do at 36 MiB. The estimate for `mkdir -p` is gone.

**Tests.** `TestFinishingMarksCannotMakeACommitOfAnySize` in `engine/access`, and `TestSmallWritesThatLogMuchMakeNoHugeCommit` in `engine/commit`.

**Cost.** A transaction that updates over about 5,800 files with full attributes must be split.

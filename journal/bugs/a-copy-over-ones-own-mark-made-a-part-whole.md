# A copy over the sender's own mark made a part whole

**How it showed.** A client had marked a file, and copied or restored an unfinished one over it. Once it finished its mark, the part was a whole file.
So was a dead writer's file that a Writer had marked without `Resume`, edited, and saved with `Replace`. Random writes found it, by a check that no whole file has bytes of an unfinished writer.

**Cause.** A file that is rewritten keeps its sender's marks, and its count of writers was set to those alone. That is right for a put, but a copy brings a count of its own.

**Fix.** The two are added (`countLiveMarks` in `commit/claims.go`). The exception is a copy of the same file from a version in which it had those marks already: it keeps the larger of its two counts.
The key of a file's node among the marks tells since when it has been marked.

**Tests.** `TestACopyOverTheSendersOwnMarkIsWholeOnlyIfItsSourceIs` in `engine/commit`, and those of `replace_under_mark_test.go` in `client/clustertest`.

**Cost.** If a client puts back its own marked file from before that was moved or rewritten, its mark counts twice, and the file stays unfinished unless it finishes with `resume`.

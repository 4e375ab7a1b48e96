# A copy over the sender's own mark made a part whole

**How it showed.** A client had marked a file, and copied or restored an unfinished one over it. Once it finished its mark, the part was a whole file.
So was a dead writer's file that a Writer had marked without `Resume`, edited, and saved with `Replace`. Random writes found it, by a check that no whole file has bytes of an unfinished writer.

**Cause.** A file that is rewritten keeps its sender's marks, and its count of writers was set to those alone. That is right for a put, but a copy brings a count of its own.

**Fix.** The two are added (`countLiveMarks` in `commit/claims.go`). A mark that the source counts already is left out, if the source is an earlier state of the same file.
Each mark's row tells when it was set.

**What failed.** At first such a copy kept the larger of its two counts, if the file had been marked by anybody ever since. So a restore of another writer's half
became whole if the restorer's mark had overlapped with that writer's. And a writer who had died since the version still counted, though none of its bytes were left.

**Tests.** `TestACopyOverTheSendersOwnMarkIsWholeOnlyIfItsSourceIs` and `writers_model_test.go` in `engine/commit`, and those of `replace_under_mark_test.go` in `client/clustertest`.

**Cost.** If a client puts back its own marked file from before that was moved or rewritten, its mark counts twice, and the file stays unfinished unless it finishes with `resume`.
So it does if the copy is from before the mark resumed a dead writer's work. A mark's row is 27 bytes longer, and a copy of a file over itself reads the sender's marks on it.

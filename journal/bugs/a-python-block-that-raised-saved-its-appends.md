# A Python block that raised saved its appends

**Found by** an independent test of 2802e2b1, on the known issues.

**How it showed.** A `with` block appended, cut the end off again, and raised. The record was in the tree, and the file was whole. So were the first 16,000 ranges of a block that wrote more.

**Cause.** Python's files are Writers, which save by themselves at those points.

**Fix.** They are opened with `WriterOptions.Together`. A truncation then takes unsaved appends back, with no save. An early save that cannot be avoided leaves the file unfinished until `close`.

**Test.** `TestChangesThatBelongTogetherNeverPassForWholeInPart`, `test_a_block_that_raises_saves_no_append_that_it_has_cut`.

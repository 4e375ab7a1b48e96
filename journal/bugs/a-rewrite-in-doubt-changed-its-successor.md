# A rewrite whose save was in doubt changed its successor

**How it showed.** A new file was opened with `O_TRUNC`, written, and appended to. Its first save timed out but was applied, and another client then replaced the file.
The close gave that other file its own mode and attributes, so a private file became readable. If the mark was lost, the close tried 64 times and failed with `ESTALE`.

**Cause.** The mount chose to replace whatever had the name before it knew the outcome. The Writer then found the bytes saved, and sent only the metadata, with no guard on the file.

**Fix.** A new file's save is always exclusive at first, which settles the doubt. The mount chooses between joining and replacing after that.

**Test.** `TestARewriteWhoseFirstSaveTimedOutDoesNotTakeOverItsSuccessor`.

**Cost.** One refused commit more, if a new file's name is taken between its open with `O_TRUNC` and its first save.

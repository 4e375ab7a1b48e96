# The item of an overtaken append left out another's appends

**Found by** a search for the mistake behind [many writes to a removed file](many-writes-to-a-removed-file-dropped-anothers-part.md).

**How it showed.** Two appended to a log. The answer to one's save was lost, and the log was replaced before it was repeated. That writer's item in the trash lacked the other's lines, and was whole. If it went on to write at an offset, its appends were written again over the other's.

**Cause.** The handle built the item from its own base, and gave its appends the offsets that it had shown.

**Fix.** It sends them to the file's home as edits that an earlier save has had.

**Test.** `TestTheItemOfAnAppendThatWasOvertakenHasWhatOthersHadAppended`.

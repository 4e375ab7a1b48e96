# A lookup left a replaced file unfinished

**How it showed.** In review. An open file with nothing to save was looked up on its mount, and then replaced. It stayed open for longer than the history. Its close added no whole item to the trash.

**Cause.** The close counted the file's writers in the version of that lookup. The mount had pinned an earlier one with the same bytes, which is the one that it would copy.

**Fix.** It counts them in the version that it copies.

**Test.** `TestAReplacedFileIsWholeInTheTrashThoughItsLastLookupHasLeftTheHistory`.

**Cost.** None is known.

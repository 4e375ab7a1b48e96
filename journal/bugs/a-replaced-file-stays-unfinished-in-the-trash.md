# A file that is replaced just before its close stays unfinished in the trash

**How it showed.** In the load `publish` of the outside check, on a busy machine, once each in `zombies`, `one-link`, `stalls` and `calm`; no fault is needed. Two mounts renamed their open drafts to one name, wrote the rest, and closed.
Both closes succeeded. The loser's bytes were all in the trash, but only as an unfinished item, which `get` refuses after a restore and which nobody can tell from a part.

**Cause.** The timer had saved the loser's last bytes, and the other file replaced it before its close. With nothing left to save, the close only calls `finish`.
That finds the file replaced, forgets the mark and reports success. A file that was *removed* at that point is saved to the trash once more, as a whole one; one that was replaced is not.

**Fix.** The close saves a replaced file to the trash too, as a whole item. Another file has the path, so the item is `PATH.~VERSION~`. If that fails, so does the close, and after an outage the mount tries again.

No whole item is made if [another writer had not finished the file](a-replaced-file-was-whole-with-anothers-edit.md).

**Cost.** One more commit at such a close, and one more item, which shares its chunks with the unfinished one. The close needs the right to read.

**Test.** `TestAFileThatIsReplacedBetweenItsLastSaveAndItsCloseIsWholeInTheTrash`, and the others in `replaced_close_test.go`. The first had looked for the item under the path that the new file has.

# A file that is replaced just before its close stays unfinished in the trash

**Open.**

**How it showed.** In the load `publish` of the outside check, on a busy machine, once each in `zombies` and `one-link`; no fault is needed. Two mounts renamed their open drafts to one name, wrote the rest, and closed.
Both closes succeeded. The loser's bytes were all in the trash, but only as an unfinished item, which `get` refuses after a restore and which nobody can tell from a part.

**Cause.** The timer had saved the loser's last bytes, and the other file replaced it before its close. With nothing left to save, the close only calls `finish`.
That finds the file replaced, forgets the mark and reports success. A file that was *removed* at that point is saved to the trash once more, as a whole one; one that was replaced is not.

**Test.** `TestAFileThatIsReplacedBetweenItsLastSaveAndItsCloseIsWholeInTheTrash`, which is marked as expected to fail.

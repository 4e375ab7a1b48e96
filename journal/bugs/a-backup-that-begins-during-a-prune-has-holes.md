# A backup that began during a prune succeeded with a hole

**How it showed.** Only the oldest backup had a chunk. While a prune was deleting that backup, another began that needed the chunk again, and skipped it. Both exited 0, and the new backup could not be restored.

**Cause.** A prune looked for backups once, before it deleted anything, and a backup never looked for a prune.

**Fix.** Each writes a marker, waits for the store to settle, and looks for the other's. A prune looks again before each batch, stops if a backup has begun, and gives up a delete
a minute after it looked. A backup that finds a prune's marker waits for that minute and for the store to settle, before it relies on anything in the place.

**Test.** `backup.TestABackupThatBeginsDuringAPruneHasNoHoles`.

**Cost.** A prune waits for `--settle` once more, and makes two more requests for each batch. One that a backup interrupts fails, and must be run again.
A backup into a place that has one waits for `--settle` before it reads the tree, rather than meanwhile. After a prune that did not end, it waits 90 s more.

**Limits.** The store has no lock, so this rests on `--settle` outlasting its delays, that of a DELETE on its way too. A place's first backup does not wait, which takes a prune's `--settle` to be twice the lag of listings, as it is by default.

**Weighed.** A backup that refuses a place with a prune's marker needs no bound on a delete. But one killed prune would then stop every later backup.

# A save that took longer than its client's timeout was never made

**Found by** the simulation, in about one run of ten of seed 34 under `--ack replicated`.

**How it showed.** A job's file had been removed and restored. Its save was tried every 0.6 s for 190 s, by a client with a timeout of 250 ms, and never landed.

**Cause.** Such a save takes two commits and a search for the file's home. Each repeat was a new write, which tells the committer that the one before is no longer awaited. So every try was thrown away just before it would have landed.

**Fix.** The repeats of a mount's save in doubt share one identity, so whichever lands answers them all.
A repeat that may differ from the last, as under a lock or among rivals, is still a new write.

**Tries that failed.** Remembering the search of the history left 2 failures in 60, against 6. Remembering the restores that were followed left 1 in 150. They only made the save quicker.

**Cost.** A save that is repeated takes one more entry in the reply cache.

**Test.** `TestTheRepeatsOfASaveInDoubtAreOneWrite`. The mount's random tests had lost a write by having it refused, and a repeat was now told of that refusal. They now also give it another identity. Their seeds and assertions are as before.

A reading of the fix found that a remembered outcome could take a handle back behind what a lock had shown. A later base now ends the shared identity (`mount.TestTheOldAnswerToASaveInDoubtDoesNotUndoWhatALockHasShown`).

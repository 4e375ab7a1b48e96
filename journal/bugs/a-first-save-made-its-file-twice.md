# A first save made its file twice

**How it showed.** The answer to a `Writer`'s first save was lost, the log was rotated, and the save was sent again by `resave`, or after the servers had forgotten its outcome. Both `log` and `log.1` had the line.

**Cause.** A repeat is known by the number in the file's entry. A first save has only a path, which no longer led to that entry.

**Fix.** The kept record has the identity of the try, and a resave writes down its own before it sends. The next try first voids that identity, so that a late copy cannot land, and then asks a server
whether any version since has the writer at that path (`FindSave`). If the history is too short to tell, the save is refused with advice.

**Rejected.** Making the empty file in a commit of its own doubles the wait of every small file, and leaves an empty `log.1`. A search without the voiding misses the copy that arrives after the resave and the rotation.

**Test.** `TestAFirstSaveInDoubtMakesNoSecondFileAfterAMove`, `TestAKeptFirstSaveMakesItsFileOnce`.

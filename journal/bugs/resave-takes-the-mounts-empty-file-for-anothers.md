# `resave` takes the mount's own empty file for another's

**How it showed.** Once in the scenario `full-spool` of the outside check. A new file was opened with `O_APPEND`. Its `fsync` and the next `write` timed out in an outage, and its close failed for want of room in the spool.
The tree then had an empty, unfinished file of that name, and `resave` exited 5: "another file has taken the name". Nobody else had written there. The bytes stayed in the spool. With the `PATH` it succeeded, but left the file unfinished.

**Cause.** The first save was in doubt when the timer put the file there empty (`markAhead`, `putEmpty`). `Writer.Rebase` does nothing while a save is in doubt, so the Writer never learnt of that file.
`Writer.fill` records where the file was seen only if the Writer has a base, so it ignored `FoundAt`, and the record said that no file had been made. The full spool only made the close fail; a quota does as well.

**Fix.** The record has the version of `FoundAt`, whether or not the Writer has a base. For a file that has not been made, that version is 0 anyway. It costs nothing.

**Test.** `TestResaveKnowsTheEmptyFileThatAMountMadeWhileASaveWasInDoubt`.

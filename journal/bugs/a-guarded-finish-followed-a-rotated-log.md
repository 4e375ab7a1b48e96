# A mark's guarded finish made a rotated log whole without its last bytes

**How it showed.** The tests of marks at 0fba283 were run on the marks that are named writers. A save that guarded the new log finished the rotated one.
And a `Writer` that replaced its own marked file left it unfinished.

**Cause.** A live mark was always finished by id. In the copy from which a replacement starts, the mark is a dead writer, and only the handle's name was taken off.

**Fix.** A guarded finish goes by path, and abandons the mark elsewhere. A replacement finishes the mark in its copy too.

**Tests.** `TestAGuardedSaveDoesNotFinishAFileThatLacksItsBytes`, `TestAnEditThatReplacesItsOwnMarkedFileIsWholeUnlessThatWasAPart`.

**Cost.** One more write after a guarded finish, which nobody waits for.

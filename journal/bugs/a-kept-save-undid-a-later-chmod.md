# A kept save undid a later chmod, or was refused after a rename

**How it showed.** A program set a file's mode, and its `close` timed out. Somebody made the file private, and the kept save opened it again.
Another kept edit waited for `resave` only because its file had been renamed.

**Cause.** The client compared two looks at the file before it sent a kept save. That missed modes where the save had a fingerprint or only appended, and left a rename in between to be taken for a write.

**Fix.** [A late save takes nothing back](../last-to-empty.md#a-late-save-takes-nothing-back), and the committer compares the generation and the size.

**Tests.** `clustertest.TestAKeptSaveTakesNothingBack`, and the scenarios `kept-rewrite-undoes-a-later-chmod` and `kept-edit-is-still-refused-after-a-rename`.

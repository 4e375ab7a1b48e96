# A close failed after the program's own unlink or rename

**How it showed.** `close` gave `ESTALE` to a program that had linked its file into place and unlinked the first name, that had renamed a compacted log over the old one,
or that had just removed its own output. Python's `TemporaryDirectory` did that to a file that was still open. All had worked while such a file was not marked.

**Cause.** A file that is marked from its first commit goes to the trash unfinished, so its last close saves it there again, whole. Every close that did so reported it.

**Fix.** The close succeeds if the process that took the name away had the file open for writing, or could not be looked at, and nothing has been written since. The trash gets the same items.

**Test.** `TestAProgramThatDropsItsOwnFilesNameClosesItWithoutAnError`, and `TestAProgramIsToldThatAnotherHasRemovedAllThatItWrote` for the other side.

**Cost.** An unlink of a file that is open for writing, or a rename over one, looks at the caller's descriptors.

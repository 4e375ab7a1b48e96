# An open file that is moved elsewhere, and then replaced, is not saved to the trash

**How it showed.** A file was open for writing on one mount. Another mount renamed it, and then a rename, on either mount, put another file in its place, as a second rotation of a log does.
From then on `fsync`, `ftruncate` and `close` failed with `ESTALE`. The trash had only the part that was saved before, as unfinished. The rest was kept in the spool, and the log said so.
P40 says that the whole output is in the tree or the trash. It is, if the file was not moved, or was moved through its own mount.

**Cause.** A node that follows a move made elsewhere loses its parent (`locate.go`, `refresh.go`). `trySave` needs one to save a replaced file under its name, and gives up with `errOverwritten`.
`removed` does not count that as a removal, so `save` goes on to `keep`, and not to `saveToTrash`.

**Fix.** None yet. The test passes if `removed` is also true for `errOverwritten` with no parent.

**Test.** `mount.TestAFileThatIsMovedElsewhereAndThenReplacedGoesToTheTrash` is expected to fail.

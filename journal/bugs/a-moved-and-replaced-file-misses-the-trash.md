# An open file that is moved elsewhere, and then replaced, is not saved to the trash

**How it showed.** A file was open for writing on one mount. Another mount renamed it, and then a rename, on either mount, put another file in its place, as a second rotation of a log does.
From then on `fsync`, `ftruncate` and `close` failed with `ESTALE`. The trash had only the part that was saved before, as unfinished. The rest was kept in the spool, and the log said so.
P40 says that the whole output is in the tree or the trash. It is, if the file was not moved, or was moved through its own mount.

**Cause.** A node that follows a move made elsewhere loses its parent (`locate.go`, `refresh.go`). `trySave` needs one to save a replaced file under its name, and gives up with `errOverwritten`.
`removed` does not count that as a removal, so `save` goes on to `keep`, and not to `saveToTrash`.

**Fix.** A save that finds such a file replaced has it count as removed from then on. It first ends the mark, which the new file has if this mount put that there.

**Rejected.** To have `removed` be true for every such node also catches one that has nothing left to save. Its close would fail, and skip the check that no other writer had left a part in it.

**Tests.** Those of `moved_replaced_test.go` in `internal/frontend/mount`.

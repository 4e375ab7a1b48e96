# A lost mark finished another's part

**How it showed.** A Writer opened a dead writer's file and marked it, its lease ended, and it saved with `Replace` and finished. The part was then a whole file.
So was an unfinished file that had been copied over one whose mark was lost, in the transaction of that mark's `Tx.Finish` or before it.
The first fix still let a part through that the transaction moved or restored to the path, or that a Writer had opened there after it replaced the marked file.

**Cause.** A writer without a claim takes one off the count of dead writers of whatever file is at its path. But a copy brings the count of its source, which need not include that writer.

**Fix.** The client follows the file back through the transaction (`ownPlace` in `client/mark.go`). After a copy it takes a place only if the source is the same path, in a version since it was marked.
If the file comes from where the mark was last set, and the caller has no guard there, the client adds one. It does so too after a copy of a later version than that.
A file that the transaction brings to that path from elsewhere does not count the writer, unless the caller guards where it came from.

**What failed.** A guard on any path refused the writer who had followed its file through a move. At another path the caller is believed, as before.

**Tests.** Those of `replace_under_lost_mark_test.go` in `client/clustertest`.

**Cost.** If a client rewrites its file in a transaction without `Tx.Mark`, and then loses the mark, `Tx.Finish` fails with `ErrConflict` until it is given a guard or `resume`.
So does a `Replace` over another's file, if the Writer's base is later than the last setting of its lost mark.
A `Replace` from before a move now [stays unfinished](a-replace-from-an-old-base-stays-unfinished.md) under a lost mark, as it does under a live one.

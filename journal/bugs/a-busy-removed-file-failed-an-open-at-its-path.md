# With --cache, a removed file that was being saved failed an open at its path

**How it showed.** A program writes `/d/f`. Another client restores `/d`, or removes it and makes it again. While the first file is being saved, an open of the new `/d/f` on the same mount fails with `ESTALE`.

**Cause.** The lookup in the removed directory uses up the kernel's one retry. The second lookup [asks whether the old node is the new file](a-moved-file-is-two-files-on-its-writers-mount.md), and learns that it was removed.
But the node is busy, so that was not recorded, and the open took it for a suspect again.

**Fix.** The lookup records the place that it has found removed, and the node is no suspect while it has that place (`hasLeft` in `mount/moved.go`).

**Tried.** Asking a server in `admitWriter` did not mend the test, since `isCurrent` has refused the open by then.

**Test.** `mount.TestWithACacheAFileOpensWhileOneThatWasRemovedFromItsPathIsBeingSaved`.

**Cost.** None.

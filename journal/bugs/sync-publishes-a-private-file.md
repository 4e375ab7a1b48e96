# `sync` published a file that had been made private

**Found by** an independent test of the command line.

**How it showed.** A synced file was made 600, filled and synced again. It had 644 in the tree. A directory's 700 and a script's `+x` never arrived either.

**Cause.** A mode was sent only as a default for new entries. An ACL's mask was taken for the group's rights, and a group's rights went to whichever group the copy got.

**Fix.** In both directions, the group and others lose their rights on what they cannot read at the source (`modeOver`). A directory is shut before anything goes into it. Local modes pass through package `localmode`.

**What lost.** To copy the mode as it is, as `rsync -a` does, would open what was made private in the tree, and take the group's right to write from a shared directory.

**Test.** `internal/cli/testdata/sync.txt`, and `TestAnACLIsNotTakenForTheRightsOfTheGroup`, in `internal/frontend/mirror/clustertest`.

**Cost.** A `getxattr` for each local entry. A destination that was opened on purpose is shut again.

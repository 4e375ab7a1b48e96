# A save to the trash is built in the live tree

**How it showed.** In four ways. At a path 32,000 deep, one request made a commit of a gigabyte. A full quota refused the output of a removed file, though the trash
does not count. A save at a token's own directory modified the directory above, and left an item outside the token's rights. And a block that came late made
the save fail as "already exists".

**Cause.** The committer made the file and its missing parents in the tree, replaced it so that it went to the trash, and removed them all again, each by its full path.
It also took any failure of its first lookup to mean that the path was free.

**Fix.** The log has a change of its own for this, `namespace.ToTrash`, which holds the file and leaves the tree alone. A failed lookup is returned.
The item keeps its plain path if the longer one would be invalid or outside the sender's rights.

**Tests.** `deep_save_to_trash_test.go` and `cold_save_to_trash_test.go` in `engine/commit`, `trash_parents_test.go` and `trash_beside_test.go` in `engine/access`,
and `TestASaveToTheTrashNeedsNoRoomInTheQuota` in `client/clustertest`.

**Cost.** A new kind of change in the format. Watchers no longer see the path come and go.

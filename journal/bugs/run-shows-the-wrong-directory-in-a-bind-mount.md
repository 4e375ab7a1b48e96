# A task saw the top of the tree in a bind mount

**Found by** an independent test of tasks.

**How it showed.** After `mount --bind /mnt/lab/projects/liver /data`, a task read the tree's `/ref` at `/data/ref`, and exited 0. With a bind of a file it did not start, and a file system that was mounted inside the mount was hidden.

**Cause.** A mount answered with its root, whichever entry was asked. And the view was laid over a mount with all that was inside it.

**Fix.** A mount tells the Ref of the entry that is asked, and the task checks that its own version has that id at that path. Mounts inside are copied first, and put back on the view.
The attribute is a new one, so that a bind of an older mount is sealed and not misread.
Once the kernel has forgotten a bound entry's name, a user namespace can neither cover nor unmount that bind. It then stays, read-only.

**Test.** `workspace.TestEachPathShowsWhatItShowedOutside`.

**Cost.** One more request at the start, for each mount of a subdirectory.

# A file that was moved elsewhere is two files on its writer's mount

**How it showed.** A program has `/f` open, and has written `saved,` and then, unsaved, `unsaved,`. Another client moves the file to `/g`. A second program on the first mount appends `appended` to `/g`, and closes it.
Then the first closes. No call fails, and `/g` holds `saved,unsaved,`. The former file, with the append, is in the trash.

**Promises.** The trash is as P47 says for writes that overlap. But these did not: the append began after the write had returned, on the same machine, and without the move it lands after it.
So an append is missing from its file (P45), because the open file has not followed the move as far as its own mount's names go (P49).

**Cause.** A lookup finds a node by its directory and name. A node that has been moved elsewhere is not under its new name, so the lookup makes a second node, which lacks the unsaved writes.
The two then behave as two mounts do. [A rewritten file that stays unfinished](a-mount-leaves-its-mark-on-a-rewritten-file.md) has the same cause.

**Fix.** A lookup first asks whether a node that is being written has come to lie at the name, and links that there (`mount/moved.go`). The node's own entry is followed, as for a save, so a name alone never counts.
That covers a moved directory above the file, a file in it that no version has yet, and a program that is still in the directory by its former name. A listing leaves such a name to the lookup.
An open for writing is sent back to its lookup once, if another node has been opened for writing at its path since.

The kernel may now know one node by two names. So with `--cache` each open of such a node walks its path again, or a rewrite of the former name would truncate the moved file.
The search for a loop device goes by all the names, and a rename locks its two nodes in a fixed order.

**Test.** `mount.TestAnAppendUnderAFilesNewNameFollowsItsMountsUnsavedWrites`, and those in `moved_test.go`, among them random calls beside moves.

**Cost.** A lookup compares stamps with each file that is open for writing, in memory. If it has found a file that was moved since one of those was last seen, it makes one more request, for all of them.
Each of them that has itself been moved is followed then, and not up to 5 s later, and the name is then read once more. A lookup under the new name waits for a save of that file, and for no other.

**Limits.** Two opens that overlap in time, by a former and a new name, can still get two nodes, which behave as two mounts do.
With `--cache`, on a mount that may not trace its callers, the kernel can remember the former name for as long as the cache lasts. A rename from that name to the new one then succeeds and does nothing.

**Tried.** At first a lookup linked the node and counted it in two steps, and trusted what it had read of the name. A second move in between still gave two nodes: `TestWritesInTurnBesideAStreamOfMovesAreAllKept` failed in 2 runs of 6.
And a lookup through the other name of a directory missed a new file whose first save came just after its read, in one random story of 200.

**Not chosen.** A moved directory could keep its node too. Linux allows a directory one name, and fails the lookup if it cannot move the old one at once.

# A file that was moved elsewhere is two files on its writer's mount

**How it showed.** A program has `/f` open, and has written `saved,` and then, unsaved, `unsaved,`. Another client moves the file to `/g`. A second program on the first mount appends `appended` to `/g`, and closes it.
Then the first closes. No call fails, and `/g` holds `saved,unsaved,`. The former file, with the append, is in the trash.

**Promises.** The trash is as P47 says for writes that overlap. But these did not: the append began after the write had returned, on the same machine, and without the move it lands after it.
So an append is missing from its file (P45), because the open file has not followed the move as far as its own mount's names go (P49).

**Cause.** A lookup finds a node by its directory and name. A node that has been moved elsewhere is not under its new name, so the lookup makes a second node, which lacks the unsaved writes.
The two then behave as two mounts do. [A rewritten file that stays unfinished](a-mount-leaves-its-mark-on-a-rewritten-file.md) has the same cause.

**Fix.** A lookup first asks whether a node that is being written has come to lie at the name, and links that there (`mount/moved.go`). The node's own entry is followed, as for a save, so a name alone never counts.
That covers a moved directory above the file, a file in it that no version has yet, and a program that is still in the directory by its former name. A listing leaves such a name to the lookup.
A node counts as being written from the start of an open. The open is sent back to its lookup once, if by the stamps another such node may be the same entry. So two opens that overlap, by a former and a new name, get one node.
No lookup comes before an open by way of `/proc/PID/fd`, so that fails with `ESTALE` while another node of its entry is being written.

The kernel may now know one node by two names. So with `--cache` an open of such a node walks its path again unless its own lookup shows which it has used, or a rewrite of the former name would truncate the moved file.
The kernel is not given a name to remember while a node is being written, or has two.
The search for a loop device goes by all the names, and a rename locks its two nodes in a fixed order.

**Test.** `mount.TestAnAppendUnderAFilesNewNameFollowsItsMountsUnsavedWrites`, and those in `moved_test.go`, among them random calls beside moves.

**Cost.** A lookup compares stamps with each file that is open for writing, in memory. If it has found a file that was moved since one of those was last seen, it makes one more request, for all of them.
Those that have themselves been moved are followed then, 32 at a time, and not up to 5 s later, and the name is then read once more. A lookup under the new name waits for a save of that file, and for no other.
With 2,000 files open on a busy machine, a write, rename and `stat` took 64 ms instead of 23. The first lookup after all had been moved took 1.2 s, and 9 s when they were followed one by one.
With `--cache`, on a mount that may not trace its callers, a `stat` of a file that the mount is writing asks a server.

**What is left** is [the name that the kernel had before the file was opened](a-remembered-name-passes-for-a-hard-link.md).

**Tried.** At first a lookup linked the node and counted it in two steps, and trusted what it had read of the name. A second move in between still gave two nodes: `TestWritesInTurnBesideAStreamOfMovesAreAllKept` failed in 2 runs of 6.
And a lookup through the other name of a directory missed a new file whose first save came just after its read, in one random story of 200.
With `--cache`, every open of a node that had two names was at first sent back once. That failed with `ESTALE` if a lookup had used up the kernel's one retry (`TestAMovedFileOpensInADirectoryThatHasReplacedAnother`).

**Not chosen.** A moved directory could keep its node too. Linux allows a directory one name, and fails the lookup if it cannot move the old one at once.

# An open file keeps its inode across another client's move

**The problem.** A file that was moved elsewhere got a second kernel inode under its new name, with its own pages. A descriptor that was opened there did not see what a mapping of the first had stored.

The second inode had a reason. If both names of a rename lead to one inode, Linux calls it done, and sends nothing. When another client makes that very move between the rename's two lookups, two workers both take one job.

| option | verdict |
|---|---|
| Give the open node to every lookup. | Built, to test the race: the rename succeeded, and had done nothing. |
| Refuse, with `ESTALE`, a thread that has just found the node under another name. | Argued. Linux takes a failed revalidation for a stale name and looks it up again, within the same rename. The mount cannot tell that from a new call. |
| Give the open node only to opens, for good. | Argued. Each `stat` would unhash the name, so `/proc` would call the file deleted, and each open would walk twice. |
| **Refuse the first open under the new name, give the open node to its second walk, and let the node take the name at that open.** | Chosen. |

It is safe because the second walk needs the directory's lock, which a rename holds over both its lookups. So every rename that saw the old name has ended before any other thread is given the node.

A first version kept the second node as the sign of the walk that it waited for. Linux forgets that node between its two lookups of the name, so the open got a third.

**Left.** The argument fails if the directory has two inodes, each with a lock, or if threads cannot be told apart, as outside the mount's PID namespace. There the file still gets a second inode.
So does one that was changed as well as moved, since its readers keep their bytes.

## Directories

`..` of a working directory that was moved elsewhere leads to its old parent, and that cannot be mended. Linux follows `..` in its own tree, and the mount gets no request that it could answer otherwise, or refuse.
The mount would have to make Linux move the directory before the mover's call returned. But it is not told which directories are somebody's working directory, and [one inode for every directory](directories-in-the-kernel.md) failed 43 of 50 listings.

**Tests.** `mount.TestAFileThatIsOpenedOnBothSidesOfAMoveHasOneSetOfPages`, `TestARenameFailsIfAnotherClientMakesItBetweenItsLookups`, `TestAMovedDirectoryKeepsItsParentUntilItIsOpenedByItsNewPath`,
and `twins.TestAMappingBesideADescriptorThatWasOpenedAfterAMoveElsewhere`.

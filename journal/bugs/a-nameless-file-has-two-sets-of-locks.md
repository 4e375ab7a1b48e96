# A file that has lost its name could have two sets of locks on one mount

**How it showed.** In random calls beside moves, in 5 of 132 stories. A program opens `/f` to read, another client moves it to `/g`, and a second program on the first mount opens `/g`.
The file is then removed. Both programs are granted an exclusive `flock`. [The manual](../../docs/guide/rules.md#locks) says that such a file is locked on its mount.

**Cause.** The servers keep no new locks for a file that has no name, so the mount does, by inode number. A node that only readers hold keeps its number, and the lookup after the move makes another.
While the file has a name the servers decide, and the locks hold.

**Fix.** A node records its file's last path, and the version in which that lost its name. Both are known already, from the commit or the history. Before a lock is granted on the mount alone, the other locked files
that were last seen before that version are looked for, and the owners of those that agree count too (`sameNameless` in `mount/heirs.go`). A process is one owner through all of them.
Two files that lose one path in one transaction are taken for one, so their locks exclude each other.

**Test.** `mount.TestTheLocksOfAMovedFileExcludeEachOtherOnceItIsRemoved`, `TestAllNodesOfAFileShareItsLocksHoweverItLosesItsName` and `TestAProcessIsOneOwnerThroughAllNodesOfANamelessFile`.
`TestRandomCallsBesideMovesMatchALocalDirectory` no longer closes the readers of a file that has lost its name.

**Cost.** A lock on such a file takes one request if older locks are held on the mount, and so does its close by a process that holds an `fcntl` lock. In an outage these wait, and the lock fails.

# With --cache, the former name of a moved file can pass for a hard link

**Open.**

**How it showed.** A mount with `--cache D` may not trace its callers. A program has `/log` open for writing. Another client moves it to `/log.1`, and makes a new `/log`.
A rename of `/log` to `/log.1` on the mount then succeeds, and does nothing. No byte is lost.
And an open of such a file by its new path fails with `ESTALE`, once, if the kernel remembered another directory on that path.

**Cause.** [A moved file keeps its node](a-moved-file-is-two-files-on-its-writers-mount.md), so a kernel that remembers the former name has two names for one inode. Linux answers a rename between those by itself.
An open does not say by which name it has come, so it is sent back, and the kernel tries only twice.

**Fix, in part.** The kernel is given no name to remember while a file is being written. So a file that the mount has created is safe, and any other from D after it was opened.

**What is left** is the name from the lookup before the open, which the mount cannot tell from that of a `stat`.

**Tried.** If such a mount lets the kernel remember no file, both tests pass. But then `ls -l` asks a server about each file, which is [what `--cache` is there to save](a-repeated-open-went-to-the-old-directory.md).

**Argued, not built.** A notification when the node gets its new name comes too late, since that lookup is the rename's own, under the directory's lock.
One at the open would make `/proc` show the file as deleted: the FUSE library cannot send the kind that only expires a name.

**Test.** `mount.TestARenameFromAFormerNameMovesWhatIsThereNow`. `TestWithACacheAnUnseenCallersRenameFromANameThatWasJustLookedUpMovesWhatIsThereNow` and
`TestWithACacheAnUnseenCallerOpensAMovedFileThatWasJustLookedUp` are expected to fail.

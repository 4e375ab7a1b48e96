# `trash restore` still brought back an old file in place of one that went with a directory

**How it showed.** A random test found two ways past [the first fix](trash-restore-brought-back-a-stale-file.md). In both the command exited with 0.
A worker wrote a file in the very version in which `rm -r --force` took a directory above it: an earlier file from that path came back, or "nothing from there is in the trash".
Or the directory was made again, and something was removed from it within the minute: that brought back with it the drafts that had been removed from the first directory.

**Cause.** The history was asked about the version before the removal, though many writes share a version. And only what came after the newest item of the removal was searched for such a directory.

**Fix.** The history counts only if it has the directory just as it was removed. The search starts at the oldest item, and the items from before the directory went stay in the trash, and are named.

**Test.** `TestARestoreByPathNeverBringsBackAnOlderFile`, in `client/clustertest`, and `cli/testdata/restore_across_an_item.txt`.

**Cost.** If anything in the directory changed in the version that removed it, the restore is refused even if the directory did not hold the path.

# The restore of a directory with many locks in it times out

**How it showed.** On three real servers and the hostile store, a restore took under a second. With 4,096 locks beneath its directory, each 11 levels down, it ended as "outcome unknown" after 30 s.

**Cause.** A lock stays only if the restored directory has its file, and the committer fetched the blocks on the way to each one after another. A restore
has often just written those blocks, so the store hides them, and each comes alone from a peer.

**Fix.** The rehearsal of a copy that replaces a directory first fetches the paths of its locked files side by side, a level at a time.

**Test.** `TestAColdDirectoryIsRestoredOverAThousandLocks` in `engine/commit`.

**Cost.** Such a rehearsal goes through the locks beneath the directory once more.

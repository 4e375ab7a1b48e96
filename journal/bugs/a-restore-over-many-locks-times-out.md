# The restore of a directory with many locks in it times out

**How it showed.** On three real servers and the hostile store, a restore took under a second. With 4,096 locks beneath its directory, each 11 levels down, it ended as "outcome unknown" after 30 s.

**Cause.** A lock stays only if the restored directory has its file, and the committer fetched the blocks on the way to each one after another. A restore
has often just written those blocks, so the store hides them, and each comes alone from a peer.

**Fix.** The rehearsal of a copy that replaces a directory first fetches the paths of its locked files side by side, a level at a time.
That alone was not enough for a restore through a follower: with 41,000 directories on those paths it still took 21 to 42 s on a loaded machine, at two requests a block.
So the committer also fetches whole the packs that the follower has written. The same restore now takes 4 s, on three servers in one process and the hostile store.

**Tests.** `TestAColdDirectoryIsRestoredOverAThousandLocks` in `engine/commit`, and `TestARestoreThroughAFollowerIsFetchedInWholePacks` in `server`.

**Cost.** Such a rehearsal goes through the locks beneath the directory once more, and holds those packs, as far as its class allows. Older directories that are cold still come from the store, side by side.

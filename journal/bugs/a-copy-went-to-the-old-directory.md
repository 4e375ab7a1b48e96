# With --cache, cp wrote into a directory that had been moved aside, and mkdir failed in it

**How it showed.** Another client ran `mv out archive; mkdir out`. On a mount with `--cache`, `cp f out/` then succeeded, and wrote `archive/f`. `rm out/f` removed `archive/f`, and `mkdir out/d` failed with `ESTALE`.
If a directory above a job's working directory was moved, every `mkdir` and `ln -s` there failed with `ESTALE` from then on, which broke `tar -x` and `rsync`.

**Cause.** The kernel remembered the names of directories, and the mount refused once the lookup or open that had come by a stale one. That misses two kinds of call.
`cp` opens its target with `O_PATH`, of which the mount is not told, and a path from that descriptor rightly follows the move.
And Linux gives no second attempt to `mkdir`, `mknod`, `symlink`, `link` or `bind` if the lookup of the new name is stale.

**Fix.** A mount that may trace its callers remembers directories in the kernel's place, as it did files, and only for calls such as `stat`. No other call uses a stale name, so none of their lookups is refused (`mount/recheck.go`).

**What is left.** A mount that may not trace its callers still lets the kernel remember names, and has both faults. It cannot tell a `stat` from another call, so it could only remember nothing, which is to mount without `--cache`.

**Tried.** Reading the path that a `mkdir` is to make, and sparing its lookup if that is relative and has no stale name. That mended the working directory, but not `cp`, nor a path through the moved directory.

**Test.** `mount.TestWithACacheACopyDoesNotGoToADirectoryThatWasMovedAside`, `TestWithACacheNamesCanBeMadeFromWithinAMovedDirectory` and `TestWithACacheNamesAreMadeInTheNewestDirectory`.
`TestWithACacheAStatFindsWhatOnlyTheNewestDirectoryHas` checks that a name is not missed from memory.
`TestWithACacheAnUnseenCallersCopyDoesNotGoToADirectoryThatWasMovedAside` and `TestWithACacheAnUnseenCallerCanMakeADirectoryFromWithinAMovedOne` are expected to fail.

**Cost.** With `--cache`, a remembered `stat` asks the mount for each element of its path, and not only for the last. Any other call asks a server for each element, and so waits in an outage.

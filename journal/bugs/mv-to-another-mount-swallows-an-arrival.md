# `mv` to another file system swallowed an arrival

**Found by** an independent test of the connectors.

**How it showed.** While `mv` was copying a run to another mount, a worker moved a result into a directory that it had passed. Both exited 0, and the result was only in the trash. So it was with `shutil.move`.

**Cause.** Such a move lists every directory again in order to remove it, and a second listing began a new walk.

**Fix.** All that one `mv` does is one delete, as for `rm`. Other programs are told by their calls: one thread has listed a directory and all beneath it, has opened each file just once, and has removed nothing.
Its next listing then goes by the version of the first, for what was moved in from another directory. A sum of the names' hashes keeps that count in eight bytes.

**Rejected.** To let every second listing go by the first. A program that polls for a result, and then clears the task, would be refused.

`git clean -fdx`, which an earlier test had suspected, kept the arrival in each of twelve forms: whole, by directory, in loops, and beside tracked files.

**Test.** `mount.TestMvToAnotherFileSystemLeavesWhatIsMovedInBehindItsCopy`, and the stories of `TestProgramsRemoveTheArrivalsThatTheyMeanTo` that have `copy`.

**Cost.** A hash of each name that is listed or opened. `cp -r` and then `rm -r` are still two commands, and the second has seen the arrival.

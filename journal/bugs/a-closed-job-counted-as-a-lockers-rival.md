# A job that had closed its file counted as a locker's rival

**Found by** an independent attempt to break the mends of the mount.

**How it showed.** Three jobs on three mounts each opened one file with `O_TRUNC`, locked it, wrote the same output in pieces, unlocked and closed. The file was complete but unfinished, and `close` gave `EIO`. At 2802e2b1 it was whole.

**Cause.** A file is finished a little after its `close` returns. The next holder looked at it without asking, and took the last for a writer that might go on.

**Mend.** A lock that takes an emptier on to an unfinished file with bytes asks its writers. That costs one more read, and never on an empty lock file.
With it 7 runs of 32 still failed, where 8 of 8 had on a busier machine.

**A second mend.** The last holder has often only unlocked the file when the next one looks. So the close of one that has overwritten all looks again. The rival does not count if it has closed the file by then,
the file is no longer than the handle's output, and its generation has gone up only once, by the handle's own save. That costs such a close one more save and one more read.

**Left.** A last holder that still has the file open then counts as before, since its mount is not known to heed locks. So does one whose bytes are overwritten in several saves.

**Tests.** `mount.TestALockerOverwritesAllOfAJobThatHasJustClosed`, `TestALockerOverwritesAllOfAJobThatHasOnlyUnlocked`, and the stories of a rival that closes in `TestTheLastToEmptyAFileOwnsIt`.
`TestALockerOverwritesAllOfAJobThatHasUnlockedAndClosesLater` is expected to fail.

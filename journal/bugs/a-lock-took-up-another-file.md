# A lock took up whatever had its file's old path

**How it showed.** A user kept a descriptor of a file that was rewritten and removed, called `flock`, and read another user's private file at that
path. And a descriptor of a file that was rewritten and then moved was granted an exclusive lock which another mount held.

**Cause.** For a node that had been overwritten, the mount looked at the old path. It took any file there that had never been moved, and otherwise
locked on this mount alone.

**Fix.** The node follows its file through the history, over rewrites, by the rule by which the committer keeps locks (`mount/heirs.go`). It shows the
new bytes only once a lock is granted, and with `--allow-other` only if the new owner and mode admit all whom the old ones did.

**Test.** `mount.TestALockDoesNotTakeUpAStrangerAtTheOldPath`, `TestAnEarlyDescriptorMeetsTheLockOfItsFile` and
`TestALockDoesNotOpenARewrittenFileToThoseItShutsOut`.

**Cost.** The first lock after a rewrite reads the history. If that has passed, the lock fails with `ESTALE`.

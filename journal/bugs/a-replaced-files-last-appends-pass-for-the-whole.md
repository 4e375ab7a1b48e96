# The last appends to a replaced file passed for the whole

**How it showed.** In a random test against a model. A program appended `one `, synced it, and appended `two`. Another client replaced the file by force, and moved the new one away.
The close succeeded, and left a whole file with only `two` under the old name. `one ` was in the trash, as unfinished. No byte is lost, but P40 says that the whole output is in the tree or the trash.

**Cause.** Appends to a replaced file go to the file that has its name. If none has, `joinSuccessor` made an empty one for them. That suits a log, but not one program's output.

**Fix.** Such a file counts as removed: its whole output goes to the trash, and its last close fails with `ESTALE`.

**Rejected.** To put all its bytes under the name would bring back a log that somebody had emptied and removed. And a second mount's last appends would join that file, without the bytes that it had saved since the first one's last look.

**Cost.** If a log is replaced, as by `> log`, and then moved away before its writer's next save, and no new one has been made by that save, the later lines go to the trash and not to a new log.
Until an `fsync` or the close they are only on the writer's machine, as for any removed file, and that save needs the right to read. A log that is only moved, or only emptied, goes on as before.

**Tests.** `TestTheLastAppendsToAReplacedFileDoNotPassForTheWholeOnceItsNameIsFree` and `TestALogThatIsEmptiedAndThenRotatedIsWholeInTheTrashOnlyAtItsClose`.

# The last appends to a replaced file pass for the whole

**How it showed.** In a random test against a model. A program appended `one `, synced it, and appended `two`. Another client replaced the file by force, and moved the new one away.
The close succeeded, and left a whole file with only `two` under the old name. `one ` was in the trash, as unfinished. No byte is lost, but P40 says that the whole output is in the tree or the trash.

**Cause.** Appends to a replaced file go to the file that has its name. If none has, `joinSuccessor` makes an empty one for them. That suits a log, but not one program's output.

**Open.** No fix has been tried yet. Such a file could count as removed, which would make its close fail with `ESTALE` and send a log's later lines to the trash.
Or all its bytes could be put under the name, which would repeat those that the replacement had copied.

**Test.** `TestTheLastAppendsToAReplacedFileDoNotPassForTheWholeOnceItsNameIsFree`, which is marked.

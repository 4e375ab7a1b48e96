# A file that is replaced while its last append is in doubt stays unfinished

**How it showed.** In a random test against a model. The `fsync` of a file's last append timed out, but was applied. Another client replaced the file by force.
The close succeeded. The trash had every byte, but only as an unfinished item.

**Cause.** The node still has unsaved changes, though its Writer has none left. So the close joins the successor with nothing to append,
and never comes to [add a whole item](a-replaced-file-stays-unfinished-in-the-trash.md).

**Open.** No fix has been tried yet. The close could record the late save, and go on as for a replaced file that has nothing left to save.

**Test.** `TestAFileThatIsReplacedWhileItsLastAppendIsInDoubtIsWholeInTheTrash`, which is marked.

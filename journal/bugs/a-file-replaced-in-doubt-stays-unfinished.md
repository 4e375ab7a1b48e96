# A file that is replaced while its last append is in doubt stayed unfinished

**How it showed.** In a random test against a model. The `fsync` of a file's last append timed out, but was applied. Another client replaced the file by force.
The close succeeded. The trash had every byte, but only as an unfinished item.

**Cause.** The node still had unsaved changes, though its Writer had none left. So the close joined the successor with nothing to append, gave that its own time and any unsaved mode,
and never came to [add a whole item](a-replaced-file-stays-unfinished-in-the-trash.md).

**Fix.** The save of a replaced file first settles the doubt. If no bytes are left, it records where they are, and the file is as any replaced one that has nothing to save.

**Cost.** If the name is free by then, the file is whole in the trash, as it is with no doubt. [It used to be put back under its name](an-empty-file-stood-in-for-a-moved-one.md).

**Tests.** `TestAFileThatIsReplacedWhileItsLastAppendIsInDoubtIsWholeInTheTrash` and `TestAFileThatIsReplacedWhileItsLastAppendIsInDoubtLeavesTheOtherAlone`.

**Afterwards.** A `chmod` or `chown` that came after the save in doubt was not in that item, since the attributes that the file last had in the tree were put over it.
Those are now read before the unsaved edits are recorded, and taken only once: `TestAChmodAfterASaveInDoubtIsInTheTrashItemOfAReplacedFile`.

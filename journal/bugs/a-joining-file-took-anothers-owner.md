# A file that joined another took its owner and mode

**How it showed.** Under `--allow-other`, a user created a file to append to, and called `fchown` with their own ids and `fchmod` with 600. Before its first save, root made a file of that name elsewhere, with mode 622.
The close appended to root's file, and made it the user's, with mode 600.
And if both files had large extended attributes, the close failed with `EINVAL`, and so did `resave`, even to a new path.

**Cause.** All the unsaved edits went to the other file. The kernel had checked the right to make them, and the mount the room for them, only against the new file.
Since [a save sends what programs have set](a-writer-undoes-a-chmod-made-elsewhere.md), that included a `chown` which had changed nothing, and the extended attributes.

**Fix.** `fitEdits` drops the mode and owner unless the joining file is root's or both have one owner, and the extended attributes if they do not all fit.

**Test.** `mount.TestANewFileThatJoinsAnotherChangesItsOwnerAndModeOnlyWithTheRight`, which takes root, and `TestANewFileJoinsAnotherThatHasNoRoomForItsExtendedAttributes`.

**Cost.** The program is not told of what is dropped, as it is not told that the mode of its `open` has no effect.

**Afterwards.** `fitEdits` sees only extended attributes, so those of other clients could still take the room and fail the close. A save that is refused as invalid is now made once more without the new file's own:
`TestANewFileJoinsAnotherWhoseOtherAttributesTakeTheRoom`.
At first they were dropped for good even if that save was invalid too, as for a file that has no room to grow. They are now kept then: `TestASaveThatIsInvalidForAnotherReasonKeepsTheExtendedAttributes`.

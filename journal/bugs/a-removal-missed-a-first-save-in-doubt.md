# A removal missed a first save in doubt

**How it showed.** The first `fsync` of a new file timed out, but was applied. A `removexattr` then succeeded, and the file still had that attribute after its close.
And if the file was empty, its `unlink` succeeded and left it in the tree.

**Cause.** The mount still took the file for one that no version has, so both calls changed only what it had in memory.

**Fix.** Both first find out whether a commit in doubt has made an entry, [as a save does](a-save-in-doubt-is-not-followed-through-a-move.md).

**Tests.** `TestAnExtendedAttributeIsRemovedAfterAFirstSaveInDoubt` and `TestAFileIsUnlinkedAfterItsFirstCommitInDoubt`.

**Cost.** After such a save these calls need a server, and fail while none answers.

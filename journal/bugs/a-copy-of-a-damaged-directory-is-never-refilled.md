# A copy of a damaged directory was never filled in

**Found by** an independent test of [the placeholders](one-lost-directory-stops-all-writes.md).

**How it showed.** A directory was copied while its block was lost. When that came back the copy stayed corrupt, and to release `skipped-writes-N` then lost its entries.

**Cause.** Servers filled in the directories that the checkpoint had listed in the catalog. A copy or a restore shares blocks without reading them, so nothing could add it to that list. A release looked at nothing.

**Fix.** The list is gone. The committer's server searches the tree for placeholders. No block refers to a later pack, so it reads only packs from after the damage,
and a routine round only what has changed, or been attached, since the last.

A release makes the same search of the tree, the trash and the later named versions, all in one state, and is refused if any still needs the name.
A named version counts only if the block is back. Otherwise one block that is lost for good would force the release of every name since.
The search outlasts the request that began it, so that a repeat goes on with it.

**Rejected.**

| option | why not |
|---|---|
| Have each copy and restore add rows. | The committer would have to know what lies beneath a source in the trash or in an old version. |
| Count placeholders in each directory's totals. | Every replay and every entry would pay for the loss of both copies of a pack. |

**Tests.** `TestALostDirectoryStopsNoOtherWriteAndComesBackWhole` and `TestSkippedWritesCanBeGivenUp` in `cli`.

**Cost.** While such a name exists, one server reads each changed node of a directory once more.

# One lost directory stopped all writes

**Found by** a reading of the project's own journal, and shown by an independent test of the operator's tools.

**How it showed.** Both copies of a small directory were damaged, a write to it was in the tail, and the servers restarted. About 12,000 commits later every write was refused.

**Cause.** A replay [skips such a write](a-damaged-block-that-the-tail-changes-stops-a-start.md), and leaves an unknown node. No checkpoint could hold that, so the tail filled.

**Fix.** Checkpoints still wait for a good copy, since that mends everything at once. But when the tail is half full they go on:

1. The committer makes an empty commit, and a checkpoint of it in which each unknown node is a *placeholder*. That is a stored node, new in format 7, which fails every use as the unknown one did.
   It names the version before the empty commit, a path in that, and a range of names.
2. The commit that announces the checkpoint names that version. It is no checkpoint, so the collector and backups keep its base and its commits, as for any named version. No new kind of link has to be followed.
3. Nobody can change a name that a placeholder stands for. So whenever that version can be replayed whole, it has exactly the entries that are missing. A discard now puts those in,
   and the committer's server makes such a discard by itself if it gives up nothing and the totals agree.

A new committer that still has the whole tree in memory first reloads from that checkpoint. Otherwise it could take a write that nobody can replay.

**Rejected.** Beside the options on that earlier page:

| option | why not |
|---|---|
| Lift the bound on the tail's commits while it has damage. | Its bound in bytes is reached an hour later, and each start replays it all. |
| Keep every commit, and replay them all when the block is back. | That has no bound, and the result would not be built on the last checkpoint, as the collector assumes. |
| Store placeholders at once. | The versions from then until the refill lack those entries for good. A store that only hides a pack should cost nothing. |
| Have a read follow a placeholder into the kept version. | Edits, the counts and backups would all have to do so too. |

**Left.** A refill is refused while anything beneath the directory keeps changing, and is tried again.
If the lost block had not been counted, collection deletes nothing until the name is released, as with any such damage.

**Tests.** `TestALostDirectoryStopsNoOtherWriteAndComesBackWhole` and `TestSkippedWritesCanBeGivenUp` in `cli`.
`TestPlaceholdersGiveWayToExactlyWhatWasSkipped` in `core/namespace` compares random histories with a tree that lacks nothing. It passed 400 seeds.

**Cost.** A kind of node and a table in the format. Each 10 s the committer's server reads two rows of the catalog.

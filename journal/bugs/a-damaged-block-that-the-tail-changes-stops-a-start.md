# A damaged block that the tail changes stops a start

**How it showed.** One bit of a directory's block flipped in the store while the committer had that block in memory. A write to the directory was acknowledged, and every
server stopped before the next checkpoint. None could then start until a good copy of the object was put back.

**Cause.** A commit is a logical record, so replaying it needs the blocks that it changes, and a replay failed as a whole.

**Fix.** The replay skips such a change, and leaves an unknown node that fails every use as corrupt. Three things make that safe.

- Each change now records the totals before and after it. Nothing else above the block depends on what it held, so whatever a server can read is what
  a server with a good copy reads in the same version. They need not agree on what is damaged, and either can commit.
- An unknown node exists in memory only, and no checkpoint is made while one is left. So the log keeps the skipped writes. Servers replay the tail again
  every 5 s, and a good copy loses nothing.
- Only an operator gives anything up, with `discard` and `trash empty`. The last quarter of the tail is kept for those.

An old version whose replay meets a damaged block is opened in the same way.

**Tests.** `TestADamagedDirectoryThatTheTailChangesDoesNotStopAStart` and `skipped_tail_test.go` in `engine/commit`, and `TestDiscardGivesUpABlockThatTheTailChanges` in `cli`.
`TestSkippingGivesNoWrongAnswer` in `core/namespace` runs random writes on two trees, of which one lacks blocks, and compares lookups, listings, diffs, refusals and salvages.

**Four faults of the first versions,** each shown in `skipped_large_directory_test.go`:

- A write beneath an unknown inner node crashed the committer, since `GetDirty` looked for that node's children.
- A move into a large directory made a whole sound leaf unknown, so a discard would have given up its other files too. Now only the name is.
- In a small directory that name stood for a whole range. So the later writes beside it were skipped too, and a discard would have given them up.
  Now it is a loose leaf there too. The cost is that a listing of that directory fails at once, and not when it comes to the name.
- The log could name a directory that cannot be discarded yet, because one beneath it has unknown names. It now names the deepest.

A skip also looked in the neighbour of an emptied leaf, as only a committer need, and could so make a sound directory unknown.

**A missing pack** stopped a start too, so that neither `discard` nor a repair from the backups could be run. It cannot be told from one that the store hides, but a skip gives nothing up,
so it need not be. A replay now skips a block once its pack has been missed for 30 s and no server has it. What is unknown then fails as unavailable. The version records those packs, and `discard`
waits for each as `fsck` does, and refuses if one shows. See `missing_pack_test.go` in `engine/commit`, `missing_tail_test.go` in `cli`, and `TestSkippingGivesNoWrongAnswerIfBlocksComeAndGo`.
So a store that hides a pack for longer now gives servers that serve the rest, where before they did not start. `fsck` no longer waits for a checkpoint that cannot come.

**A backup** failed as a whole, so all that was written meanwhile had no second copy. It now skips as a server does, [and `recover` too](recover-dropped-the-writes-made-without-a-block.md).
It has the checkpoint and the whole tail, names the block, and is listed as incomplete. A restored tree starts as the original did, and is whole once it has the block.
Its lease was refused like any write once the tail was three quarters full, so that is now admitted up to nine tenths. The cost is that backups may leave a tenth of the tail for discards, and not a quarter.
The tests are `TestABlockThatTheTailChangesDoesNotStopABackup` in `maintenance/backup`, and `TestATailThatWasSkippedHasSomeRoomForABackup` in `engine/commit`.

**A lost commit or pack of the catalog** cannot be skipped, and [has a spare instead](one-lost-object-stopped-every-start.md).

**What it cost.** A change takes at least 6 bytes more in a commit, before compression, and 48 in memory. Older commits stay readable, but an older binary cannot read the new ones.

**What is left.**

- Checkpoints waited until the block was back or discarded, so in the end all writes were refused. That has [since been mended](one-lost-directory-stops-all-writes.md).
- A listing of the trash stops at an item that came out of the block, so those are emptied one at a time.

**Tried, and undone.** A prototype wrote each unknown node out as a link with a false hash, and let checkpoints go on. The test that is expected to fail then passed, and five others failed.
After a good copy was put back, or a hidden pack had shown again, the acknowledged writes still read as corrupt, for good. The error named a sound pack, so no repair could find the one to blame.
That trades a stall for a loss.

Another prototype had a server replay from earlier checkpoints of history, until one did without the block, [as `recover` does for the root](recover-dropped-the-writes-made-without-a-block.md).
The marked test passed, with nothing lost, since its block is seconds old. Six others in `engine/commit` failed, as their damage was mended before they could see it.
But a block that is older than history would stall checkpoints as before. And the next checkpoint would use blocks that the ones in between had let go, while the collector takes each to be built on the last.
`recover` mends that with collection off and no server running. A committer would have to do it beside a collection, and a mistake there deletes sound files.

**Weighed, and not built.**

| cure | why not |
|---|---|
| Write the unknown node out, as a link that always reads as damaged. Checkpoints would go on. | The link must outlast a repair of the object, or the skipped writes would vanish in silence. So a checkpoint would make permanent, with nobody asked, a loss that a backup mends. |
| Write it out as a reference to the old checkpoint and its tail, to be replayed when the block is back. | It loses nothing, and would be the whole cure. But the collector, `fsck` and backups would all have to follow a new kind of link, and keep commits for it without limit. |
| Write the unknown node out as damaged only when the tail is nearly full, and name the version, so that its commits are kept. | A pack that was only hidden would be given up with nobody asked, and the skipped writes would have to be copied back by hand. |
| Leave the skipped changes out of the checkpoint, and carry them beside it, to be replayed on each later one. | Later writes do not commute with them: a move or a clone of a directory above, or a use of the trash. And a checkpoint would no longer be one version, which history, watches and the collector rely on. |
| Store with each commit the blocks that it is the first to change. Followers are sent them already. | The commits made during a checkpoint are replayed on that checkpoint's new blocks, which they cannot carry. And it was measured that one create among 2 million entries would then store 26 KB before it is acknowledged, and not 450 bytes. |

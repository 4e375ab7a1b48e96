# A copy stayed damaged after `recover`

**Found by** a reading of the project's own journal, and shown by an independent test of the operator's tools.

**How it showed.** The register was lost with the root's pack and an older one. When the older pack was put back after the recovery, its directory was whole, but a copy of that was not.

**Cause.** The copy was logged with blocks of the root's pack. `recover` makes such a copy again from its replayed source, but could not write out a source that held a skipped change.

**Tried, and undone.** `recover` wrote the copy with [placeholders](one-lost-directory-stops-all-writes.md), which the servers filled in when the block was back (5ee1c36e). The scenario then passed.
But only the live tree is filled in. So a named version that had the copy stayed damaged even with every pack back, where before it became whole.
`TestARebuiltCheckpointCanBeWithdrawn` had shown that, and was wrongly changed to avoid the case. An independent test found both. The change is undone, and that test is as it was.

**Fix.** `recover` writes nothing for such a copy, and marks its row. Each replay then takes it from the version that it has just built (`engine/commitlog/retake.go`).
If that source is still not all known, and the logged copy's top block can be read, it keeps the logged one. So the copy is whole once either pack is back, in named versions too, since those are replays.
Until then all of it can be read that does not need the older pack.

Servers need not agree on the choice, since both have the same entries. The source is always in the same replay, because no checkpoint could hold what it lacks.

**Test.** `TestACopyComesBackWithItsSource` in `maintenance/recovery`. `TestARebuiltCheckpointCanBeWithdrawn` is unchanged.

**Cost.** A field of format 7. A version with such a copy in its tail is always replayed whole. If the root's pack stays lost, `fsck` names the logged copy, and collection may wait for it, until `--history` has passed.

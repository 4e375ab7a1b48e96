# A copy stayed damaged after `recover`

**Found by** a reading of the project's own journal, and shown by an independent test of the operator's tools.

**How it showed.** The register was lost with the root's pack and an older one. When the older pack was put back after the recovery, its directory was whole, but a copy of that was not.

**Cause.** The copy was logged with blocks of the root's pack. `recover` makes such a copy again from its replayed source, but could not write out a source that held a skipped change.

**Tried, and undone.** `recover` wrote the copy with [placeholders](one-lost-directory-stops-all-writes.md), which the servers filled in when the block was back (5ee1c36e). The scenario then passed.
But only the live tree is filled in. So a named version that had the copy stayed damaged even with every pack back, where before it became whole.
`TestARebuiltCheckpointCanBeWithdrawn` had shown that, and was wrongly changed to avoid the case. An independent test found both. The change is undone, and that test is as it was.

**Left to try.** A replay that takes the logged copy whenever its blocks can be read. Servers would then have to agree on that.

**Test.** The bug is still open. The scenario `copy-stays-damaged-after-recover` is marked as expected to fail.

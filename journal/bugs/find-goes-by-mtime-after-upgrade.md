# find went by the mtime after an upgrade

**Found by** an independent test of upgrades.

**How it showed.** `find --older 30d` listed a file that had been put, with an old mtime, a moment before the upgrade.

**Cause.** An entry of format 5 has no change time.

**Fix.** `find` also goes by the version that last changed the entry, if the history has that version's time.

Beyond the history nothing records when such an entry changed, which was [mended later](find-goes-by-mtime-beyond-the-history.md).

**Test.** `client.TestFindDatesAnEntryOfFormat5ByItsVersion`.

**Cost.** One more request, or about 25 if the time lies before the history.

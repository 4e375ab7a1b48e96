# find went by the mtime beyond the history

**Found by** a reading of [the fix before](find-goes-by-mtime-after-upgrade.md).

**How it showed.** A file with an old mtime was put just before an upgrade from format 5. Once the history had passed, `find --older 30d` listed it.

**Cause.** Such an entry has no change time, and only the history had the time of its version.

**Fix.** The first commit of format 7 records its time, and servers tell that and the first version of format 6. Against any later time, older entries are old. Against an earlier one that the history lacks,
nothing in the tree tells a fresh file with an old mtime from an old file. So `find` lists neither, counts them, and fails after it has listed the rest.

**Test.** `client.TestFindLeavesOutAndCountsWhatNothingDates` and `clustertest.TestServersSaySinceWhenEntriesAreDated`.

**Cost.** For 30 days after the upgrade, `--older 30d` fails where such entries are. `find -mtime` on a mount still goes by the mtime.

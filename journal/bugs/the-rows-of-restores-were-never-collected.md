# The rows of restores were never collected

**Found by** a reading of the catalog's tables.

**How it showed.** Each item that is restored from the trash leaves a row. Those of a large restore stayed for good, unless others followed.

**Cause.** Only a later restore removed expired rows, four at a time.

**Fix.** Each collection removes up to 65,536 that are older than all the trash. The table is in the order of its items, so it reads no further than the trash's floor.
The rows of homes still expire only as others are added. They are in no such order, so to find them would take a scan of all.

**Test.** `gc.TestTheRowsOfRestoresExpireWithTheTrash`.

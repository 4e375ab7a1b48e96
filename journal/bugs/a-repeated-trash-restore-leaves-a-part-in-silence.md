# A repeated `trash restore` left a part in silence

**Found by** an independent check of clients' records, and in another form by an independent test of the connectors.

**How it showed.** The restore of a long `rm -rf` was cut short, and run again. It exited 0 and named nothing, with files still in the trash.
Likewise it passed over a whole run, if a job had since made and removed something at its path.

**Cause.** Items came back by depth, which left gaps that the second restore took for pauses. The count of older items should have told of that, but began where the present directory did.

**Fix.** Files come back the newest first, so what is left has no gap. The count takes in every older item of the path.

**Test.** `clustertest.TestARestoreCountsWhatWentBeforeItsDirectoryWasMadeAgain`.

**Cost.** Once a directory is back, the count scans the older part of the trash.

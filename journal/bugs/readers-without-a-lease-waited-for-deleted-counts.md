# An idle sweep, a dry run and `fsck` waited minutes for counts that were rightly deleted

**How it showed.** About one schedule of the simulation in 20,000 ended with a collection that did not finish. No data was lost.

**Cause.** Those three read the table of counts with no write lease, so another server's collection may delete it under them. The catalog could not say that a pack of counts
had gone, since those have no rows. So they waited as for a pack that the store hides: 20 s in the block store, and then 2 minutes. A collection that a person
asked for waited behind the sweep or the dry run. The dry run took 280 s, and then said that the store may have lost the counts.

**Fix.** `catalog.Gone` knows the packs of counts. A reader with no lease that misses any pack asks the newest catalog whether it has gone since its snapshot.
If so the sweep ends, and the other two start again.

A first fix had a goroutine look at the catalog every second, during the idle sweep only. It left the other two waiting, and has been removed.

**Test.** `gc.TestNobodyWaitsForCountsThatAnotherCollectionHasDeleted`.

**Cost.** One read of the root for each miss of such a reader.

# A rename above a delete ended its guard, or refused an old file

**Found by** an independent test of 2802e2b1, of deletes and the clients. b2cf8374 had neither fault.

**How it showed.** `cd run; for d in *; do rm -r $d; done` took an arrival after an analyst had renamed the project.
And a program that had listed a run, its parent and a subdirectory got `EBUSY` for an old file, once the run had been renamed.

**Cause.** Listings, and so sweeps, were found by path. Only the entry's own directory was followed to its former path, and then the whole path was taken back, so that the parent's listing saw a swap.

**Fix.** On a mount a sweep is kept by its directory's id, and each directory on the way is followed to its own listing.

**Test.** "a rename above a loop", "a rename before a loop's first removal" and "an old file of a renamed run" in `sweep.TestStories`.

# Appends that were kept twice could be made twice

**How it showed.** After a second `Keep` and a power cut there were two records, and saving both appended the lines twice.

**Cause.** The new record was written beside the old one, whose removal was not synced. A kill between the two steps did the same.

**Fix.** A later `Keep` in the same directory uses the same name, and replaces the record in one step. Removals are synced.

**Test.** `client/clustertest/kept_twice_test.go`.

**Cost.** More syncs of the directory, after failed saves only.

## In two directories

**How it showed.** An SDK program that gave one Writer two directories had both records for a moment, and for good if the first was out of reach.

**Fix.** A record that has not been removed is a save that may yet be made, like [one that is held up](a-held-up-save-landed-on-a-resave.md). So the later record has a doubt that names it.
Neither the Writer nor `Resave` adds to the file until it has removed the first record, and has seen that no resave of that was applied.

**Cost.** If the first record cannot be found, the later one needs a new path, and the Writer can only save with `Replace`. The first may have been resaved,
but the same holds if its disk has gone for good, or if the program was killed just after it had removed it.

**What lost.** Refusing the second directory was tried, and undone: a program whose first disk is full would have nowhere to keep its changes.
A row in the catalog for each record that has been saved would be exact, but a record can be of any age, so no such row could ever expire. That was only argued.

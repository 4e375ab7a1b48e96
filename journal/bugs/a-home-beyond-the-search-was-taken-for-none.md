# A home beyond the search was taken for none

**Found by** an independent test of 2802e2b1, on limits.

**How it showed.** It was a lead, which a test with a small bound confirmed. A writer was idle for longer than the history, and its file was removed after 100,000 others. Its item lacked what another writer had saved, and was whole.

**Cause.** A search of the trash that reached `maxItemsSearched` gave the same answer as one that had seen everything.

**Fix.** It says that it was cut short, and the writer's item is then unfinished. The other's bytes are in the item of the removal.

**Test.** `TestASaveWhoseHomeLiesBeyondTheSearchIsUnfinished`.

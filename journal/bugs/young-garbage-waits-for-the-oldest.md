# Young garbage, and overdue leases, waited for a collection of the oldest data

**How it showed.** In a tree with 80 times the chunks that one trace can mark, a chunk that died young stayed for over four hours of simulated time, with 30 s of history.

**Cause.** Each window of chunks takes a trace of its own, and one collection went through all its windows before any other could begin.

**Fix.** A routine collection that has spent the time between two collections on its windows ends, and leaves its place in the catalog. The next one expires leases,
collects its own generations, and then goes on from that place, up to where its own chunks began. Each takes at least one step, so the sweep ends.
The row that records the place is the one that a restart already went by, so the format is the same.

**Test.** `gc.TestYoungGarbageDoesNotWaitForTheOldestGeneration`, and the others in `oldest_test.go`.

**Cost.** The old sweep shares its time with young collections. It is no faster, and a collection that `coppice gc` asks for still runs to its end in one piece.

**Tried.** Judging only the first window of the young generations. A generation of a week has several, and the rest of it then waited for the old sweep.

# Appends that were kept twice could be made twice

**How it showed.** After a second `Keep` and a power cut there were two records, and saving both appended the lines twice.

**Cause.** The new record was written beside the old one, whose removal was not synced. A kill between the two steps did the same.

**Fix.** A later `Keep` in the same directory uses the same name, and replaces the record in one step. Removals are synced.

**Test.** `client/clustertest/kept_twice_test.go`.

**Cost.** More syncs of the directory, after failed saves only.

**Left open.** An SDK program that gives one Writer two directories has both records for a moment, and for good if the first directory is out of reach. The mount has one directory.
`TestAppendsThatWereKeptInTwoDirectoriesAreMadeOnce` is expected to fail. Refusing the second directory was tried, and undone: a program whose first disk is full would then have nowhere to keep its changes.

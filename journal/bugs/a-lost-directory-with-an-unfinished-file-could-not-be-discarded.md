# A lost directory with an unfinished file could not be discarded, and stopped `stat /`

**How it showed.** By reading, and then in a test. If both copies of a directory's block were damaged, and any file in or beneath it was unfinished, `coppice discard` exited as corrupt.
If the pack was missing, a `stat` of any directory above it timed out too, for good. A name or a pin of the newest version makes the same search.
Each collection first waited an hour for that pack, in its search for dead tasks. One crashed job is enough to leave such a file.

**Cause.** Writers used to be found in the catalog. Since format 6 the directories' counts lead to them, so that search now reads blocks which the request itself does not need.
A discard replaces its directory, and so first looked for writers in the very block that it was giving up. The search for mounts to ask passed over damage, but waited for a missing pack,
and after damage it left the other writers unasked.

**Fix.** The search can go on after a block that is damaged, or whose pack has been missing for 30 s, since no file in it can be finished. Asking mounts, abandoning dead tasks and
a discard all do. A discard still refuses to cut off the writer of a file that it keeps. `rm -r` and `restore` of such a directory need `--force`, since they cannot know that nobody is writing there.

**Test.** `cli.TestALostDirectoryWithAnUnfinishedFileStopsNothingElse`, `gc.TestALostDirectoryWithAnUnfinishedFileHoldsUpNoCollection` and `cli.TestDiscardStoresAnewWhatAServerStillHas`.

**Cost.** While such a pack is missing, each search asks the other servers and the store for it once.

# `SaveTo` with `Replace` opened a private file again

**Found by** an independent check of recorded requests.

**How it showed.** A file was made 0600 and replaced under a `Writer`, whose `SaveTo` at the same path made it 0644 again. An emptied 0600 file that had been removed came back as 0644.

**Cause.** The save began with a copy to the base's own path, which counts as a restore, or with a put that knew nothing of the base.

**Fix.** The copy says that it is one, and the put has the base's owner, group and mode as its defaults.

**Cost.** One more request, if `NewWriter` made the writer and it has emptied its file.

**Test.** `clustertest.TestASaveToThatReplacesLeavesAPrivateFilePrivate`.

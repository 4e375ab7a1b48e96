# A power cut after `get` could leave an empty file in place of a whole one

**How it showed.** In a test that keeps only what was synced, the file that `get` had renamed into place was empty. The local file that it replaced would have been lost too.

**Cause.** The new file was renamed before its contents were synced.

**Fix.** It is synced first. The directory is not, so a power cut may still leave the old file, or none.
At first that made `get` fail on a file system whose `fsync` gives `EINVAL` or `ENOTSUP`. Those two are now excused (`durable.TestSyncIfSupportedExcusesOnlyTheLackOfTheCall`).

**Test.** `TestACopyThatHasItsNameIsWholeAfterAPowerCut`, in `mirror/clustertest`.

**Cost.** One sync for each file, of which `get -r` makes up to 128 at a time.

# With --cache, a repeated or exclusive open still went to a directory that had been moved aside

**How it showed.** A loop created `out/part` while `out` was moved aside and made again elsewhere, and from the third round on the file landed in the
old directory. A loop that waited for `out/done` got `ENOENT` once too often. An exclusive create got `EEXIST` for a file of the old directory.

**Cause.** The second attempt of an open is spared the check of its path, and is known by its thread and registers. If it ended in a create or in
`ENOENT`, the mount took the loop's next call for that attempt. And an exclusive create that finds a file never reaches the open, which has the check.

**Fix.** A create ends the attempt, and so does finding nothing in the right directory. The lookup of an exclusive create is checked as that of a
symlink is (`mount/recheck.go`). A refused lookup leaves the node its name, so that holds for a file that the mount is writing too.

**A directory in a file's place.** The kernel gave `ENOTDIR` without asking, when it remembered a file where a directory now is. It did so too when a lookup found a file in a directory that had been moved aside.
Now the mount remembers files in the kernel's place, and answers from memory only if `/proc` shows a call such as `stat`. And a lookup that finds a file where an open needs a directory is checked as that of a symlink is.

The mount has since come to [remember directories too](a-copy-went-to-the-old-directory.md), which made the checks of such lookups needless.

**What is left.** A mount that may not trace its callers still lets the kernel remember files, and checks no exclusive create. Both give errors, which end when the cache's time is over.

**Tried.** If such a mount does not let the kernel remember files, the first kind of `ENOTDIR` goes. But a `stat` of each of 200 listed files then takes 200 requests, which is what `--cache` is there to save.
Checking every lookup of an unseen caller was only argued: it would use up the one retry that an open has, and sparing the next open its check could give stale bytes.

At first an open was answered from memory too, if its path ended at the name. By reading, that left `ENOTDIR` to `opendir`, and to a path that ends in a slash.
For `EEXIST`, a lookup of a name that the kernel should still have had was taken for an exclusive create. That did not mend the test, and cannot help where the kernel has never had the name.

**Test.** `mount.TestWithACacheTheSameCreateFollowsEachNewDirectory`, `TestWithACacheTheSameOpenFindsWhatOnlyTheNewestDirectoryHas` and
`TestWithACacheAnOpenDoesNotFollowADirectoryThatWasMovedAside`, and `TestWithACacheAnExclusiveCreateIsNotRefusedForAnOpenFileThatWasMovedAside`.
For `ENOTDIR`, `TestWithACacheAnOpenEntersADirectoryThatHasReplacedAFile` and `TestWithACacheNoWayToOpenTakesADirectoryForTheFileThatHadItsPath`.
`TestWithACacheAnUnseenCallersOpenEntersADirectoryThatHasReplacedAFile` and
`TestWithACacheAnUnseenCallersExclusiveCreateIsNotRefusedForAFileThatWasMovedAside` are expected to fail.

**Cost.** With `--cache`, a lookup of a file in a directory that has been moved looks at its caller's registers.
Remembering files in the mount took a cached `stat` from 1.2 µs to 75, with no request to a server. Any other call that names a file now asks a server, so reading a small file takes three requests instead of two.
A `stat` by a caller that such a mount cannot see, as one in another namespace, asks a server too, and so waits in an outage.

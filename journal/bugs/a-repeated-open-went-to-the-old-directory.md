# With --cache, a repeated or exclusive open still went to a directory that had been moved aside

**How it showed.** A loop created `out/part` while `out` was moved aside and made again elsewhere, and from the third round on the file landed in the
old directory. A loop that waited for `out/done` got `ENOENT` once too often. An exclusive create got `EEXIST` for a file of the old directory.

**Cause.** The second attempt of an open is spared the check of its path, and is known by its thread and registers. If it ended in a create or in
`ENOENT`, the mount took the loop's next call for that attempt. And an exclusive create that finds a file never reaches the open, which has the check.

**Fix.** A create ends the attempt, and so does finding nothing in the right directory. The lookup of an exclusive create is checked as that of a
symlink is (`mount/recheck.go`). A refused lookup leaves the node its name, so that holds for a file that the mount is writing too.

**What is left.** An exclusive create is not checked if the mount cannot see the caller's flags. And the kernel gives `ENOTDIR` without asking when it remembers
a file where a directory now is. Both are errors, and end when the cache's time is over.

**Tried.** If the kernel may not remember files, `ENOTDIR` goes. But a `stat` of each of 200 listed files then takes 200 requests, which is what `--cache` is there to save.
Checking every lookup of an unseen caller was only argued: it would use up the one retry that an open has, and sparing the next open its check could give stale bytes.

Next the mount remembered files in the kernel's place, and answered from memory if `/proc` showed a `stat` or an open whose path ends at that name. `ENOTDIR` goes, with no more requests to servers for those calls.
But a cached `stat` took 129 µs instead of 1.4, every other call that names a file asks a server, and a mount that may not trace its callers keeps the bug. It was not kept.
For `EEXIST`, a lookup of a name that the kernel should still have had was taken for an exclusive create. That did not mend the test, and cannot help where the kernel has never had the name.

**Test.** `mount.TestWithACacheTheSameCreateFollowsEachNewDirectory`, `TestWithACacheTheSameOpenFindsWhatOnlyTheNewestDirectoryHas` and
`TestWithACacheAnOpenDoesNotFollowADirectoryThatWasMovedAside`, and `TestWithACacheAnExclusiveCreateIsNotRefusedForAnOpenFileThatWasMovedAside`.
`TestWithACacheAnOpenEntersADirectoryThatHasReplacedAFile` and
`TestWithACacheAnUnseenCallersExclusiveCreateIsNotRefusedForAFileThatWasMovedAside` are expected to fail.

**Cost.** With `--cache`, a lookup of a file in a directory that has been moved looks at its caller's registers.

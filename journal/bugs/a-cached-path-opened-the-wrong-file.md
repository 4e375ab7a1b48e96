# With --cache, an open followed a directory that had been moved aside

**How it showed.** After `mv out archive; mkdir out` elsewhere, `out/f` read and overwrote `archive/f`. A rotated log and a swapped symlink went the
same way.

**Cause.** An open checked only the last name, in the directory that it had followed, and nothing for a file that had itself been moved.

**Fix.** Each node remembers the name under which the kernel has it. An open, and a lookup that finds nothing or a symlink, compare that chain with where the node
is, and have the kernel walk the path again if they differ (`mount/recheck.go`). The kernel may not remember symlinks.

**Test.** `mount.TestWithACacheAnOpenDoesNotFollowADirectoryThatWasMovedAside`, `TestWithACacheAnOpenSeesARotatedLogAndASwappedSymlink` and
`TestWithACacheAnOpenDirectoryStillFollowsAMove`.

**Cost.** With `--cache`, each symlink in a path costs a read, and an open in a working directory that was moved elsewhere walks its path twice.

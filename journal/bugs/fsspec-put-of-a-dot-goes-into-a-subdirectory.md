# A `put` of "." went into a subdirectory

**Found by** an independent test of the clients.

**How it showed.** `fs.put(".", existing, recursive=True)` left the stale files, and put the new ones under the name of the current directory.

**Cause.** The base class reads "." as "./", and our own pairing did not.

**Fix.** It does. The first try also gave a lone file that `maxdepth` had left the name of the destination directory, as the base class does; that now goes into it.

**Test.** `test_a_dot_means_the_contents`.

# A wrong guess at a path answered the next system call

**How it showed.** `chdir("a/a/l")`, made twice, got `ENOENT` for a directory that had been made in between.

**Cause.** After a symlink, the mount guessed the rest of the path from a name's first occurrence. What was left of the guess looked just like the
start of the same call made again.

**Fix.** A guess ends before a name that the path has had already, so none of its later steps can be the first of that call. A path from the top of
the mount needs no such care, since no walk ends there.

**Test.** `mount.TestAWrongGuessDoesNotServeTheSameCallMadeAgain`.

**Cost.** A relative path in which a name occurs twice costs more requests.

# A truncation cut off what another mount appended after it

**How it showed.** `O_TRUNC` and `ftruncate` returned up to 10 s before they committed. An append or a `chmod` from elsewhere in that time was undone.
With a token that may not delete, `> lock` failed at the `flock` if another mount had made the file meanwhile.

**Cause.** A truncation waited in the Writer for the next save, even that of a file which was empty or new.

**Fix.** Both commit before they return, under a mark. `O_TRUNC` of an empty or new file cuts nothing, unless the program goes on to write at a fixed offset: then the file is its own, as before.

**Test.** `TestATruncationCutsNothingThatIsWrittenAfterIt` and `TestALockFileThatAnotherHasMadeMeanwhileNeedsNoRightToDelete`.

**Cost.** Overwriting a small file takes two commits in place of one. Other mounts see it empty in between, as on a local disk. If its close fails, the old bytes are in the trash and no longer in the tree.

**What failed.** At first no empty file was replaced. A second job then found the file that the first had just truncated, and the two mixed.
An empty file that is unfinished is now replaced too: `TestTwoJobsThatRewriteOneFileDoNotMix`.

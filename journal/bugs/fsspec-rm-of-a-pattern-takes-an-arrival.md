# fsspec's `rm` of a pattern took what was moved there meanwhile

**Found by** a search for other routes of [the S3 endpoint's mistake](s3-delete-swallows-a-file-moved-in-meanwhile.md).

**How it showed.** A run was swapped between the expansion of `run/*` and the removals, which took the new run's files.

**Cause.** The removals did not say at which version the paths had been found.

**Fix.** They do, unless `force` is given.

**Test.** `test_rm_of_a_pattern_leaves_what_is_moved_there_meanwhile`.

**Cost.** A recursive `rm` of a pattern is refused if a match has changed since the expansion.

# `rm FILE` took a file that was being written

**How it showed.** `coppice rm FILE` and S3's DeleteObject removed a file that a mount had marked, though only `--force` may.

**Cause.** The committer heeded marks only for a recursive delete. A `Writer`'s replacing save always forced, too.

**Fix.** Every operation that removes or replaces heeds marks unless it says `force`. `RemoveOptions` and `SaveOptions` have a `Force`.
The mount sets it, since `unlink` and `rename` do not fail on Linux because a file is open.

**Test.** `TestEveryRouteLeavesTheFormerBytesInTheTrash`, which also tries each route on a marked file.

**Cost.** S3's delete of a file that is being written is now refused with 409, as its put already was.

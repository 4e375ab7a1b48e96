# `rm FILE`, `put --replace` and `mv --replace` skipped the trash

**How it showed.** `mv --replace /result /run/out` and a racing `rm /run/out` both succeeded, and the result was in neither the tree nor the trash.
`put --replace --force` lost a job's output in the same way if the job closed its file first.

**Cause.** Each caller had to ask for the trash, and the command line did not. Nor did the SDK's zero options.

**Fix.** The wire's `trash` fields are now `skip_trash`, so the committer sends to the trash whatever it is not asked to drop. Only the S3 endpoint
(for the parts of an upload, and directories that keys had implied), the mount (for an empty file) and one benchmark ask. Skipping takes the right
to write, which could as well truncate the file. For a token without it the request is carried out, into the trash.

**Test.** `cli/testdata/displaced.txt`, and `TestEveryRouteLeavesTheFormerBytesInTheTrash`.

**Cost.** A change of protocol: the old fields are reserved, and an old client's writes all go to the trash. A program that replaces a file often
now keeps every copy for a week, unless it says `SkipTrash`.

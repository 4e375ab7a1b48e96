# A chunk of over 1 GiB failed every backup

**How it showed.** In a review. A write could name a chunk of up to 5 GiB, as `WriteLease.UploadChunk` can make. So any token that may write could stop all backups.

**Cause.** A backup copies each object with one Get, and a Get refuses a body of over 1 GiB. The backup failed and named the object.

**Fix.** A chunk is at most 256 MiB with its index. A larger one is neither signed nor committed. The tools' own are at most 128 MiB, also for an S3 part of 5 GiB.
A higher bound on a Get would have let a store that lies about a length make a server ask for 5 GiB.

**Test.** `sockettest.TestTheLargestChunkIsNotRefused`. It shows only that a Get takes the largest length. Such a chunk was backed up, restored and read once, with every node a process.

**Cost.** A program that uploads its own chunks must cut them smaller. An older tree that has a larger one can be read, but must rewrite that file before it can be backed up.

# A chunk of over 1 GiB fails every backup

**How it showed.** In a review. A write may name a chunk of up to 5 GiB, as `WriteLease.UploadChunk` can make. The tools' own are at most 128 MiB.

**Cause.** A backup copies each object with one Get, and a Get refuses a body of over 1 GiB. The backup fails and names the object.

**Left open.** A higher bound would let a store that lies about a length make a server ask for 5 GiB. A lower bound on chunks would not help a tree that has one.
The backup would have to read such a chunk in ranges, and to have more than 10 minutes to store it.

**Test.** `sockettest.TestTheLargestChunkIsNotRefused` is expected to fail. It shows the refusal alone: no backup of such a chunk has been run.

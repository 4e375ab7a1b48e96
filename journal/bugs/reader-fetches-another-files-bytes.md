# The reader of a copied range was sent bytes from beside it

**Found by** an independent test of access.

**How it showed.** A token that could read only an excerpt, made by `UploadPartCopy`, received up to 64 KiB of the secret source on each side.

**Cause.** Chunks are fetched and checked in whole pieces, and the copy shared the pieces that its ends cut.

**Fix.** `read.Reader.Share` puts the bytes of those pieces into the write itself. S3, `copy_file_range` and `Writer.CopyRange` all use it.
Doing that in the server would cover a hand-made `FileRange` too. It was rejected since writes would then wait for chunks that the store hides.

**Test.** `clustertest.TestACopiedRangeLeadsToNoOtherBytesOfItsSource` and `s3api.TestACopiedPartSharesItsSourcesChunks`.

**Cost.** An end that cuts a piece takes a read, and up to 64 KiB in the commit and the file's extents. Whole files and aligned ranges cost one more request to a server. Older copies stay as they are.

# The S3 endpoint refused the parts of MinIO's client for Go

With trailing checksums over plain HTTP, each part of a multipart upload from minio-go 7.4.1 got `BadDigest`.

**Cause.** That client ends the checksum's line with a line feed and then CRLF. The gateway took the line feed for part of the checksum.

**Fix.** `frames` drops it. The checksum and the trailer's signature are checked as before.

**Test.** `TestALineFeedIsNoPartOfATrailingChecksum`. The client itself was run by hand.

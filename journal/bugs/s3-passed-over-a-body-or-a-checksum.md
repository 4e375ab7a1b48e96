# A delete's body, and two checksums, were passed over

**How it showed.** A `DELETE` whose body named a version deleted the newest object. A list of parts that did not match its `Content-MD5` made an object.
A copy, or the copy of a part, succeeded with an `x-amz-checksum-crc32` that its source did not have.

**Cause.** The gateway looks at none of these, and the endpoint's list let them through.

**Fix.** The delete and the copies are refused with `NotImplemented`. A copy may still name an algorithm. The list is checked, and refused with `BadDigest`.

**Tests.** `TestADeleteWithABodyDeletesNothing`, `TestACopyWithAChecksumToCheckIsRefused` and `TestAListOfPartsMustHaveItsMD5`.

**Cost.** A copy with the right checksum is refused too. S3 defines no such header for a copy.

# A damaged imported object was returned, and cached

**How it showed.** A bit that the store flipped in an imported object was returned with no error, and the disk cache served it after the fault had ended.

**Cause.** Only the ETag header was compared.

**Fix.** An object that comes whole is checked against its ETag, where S3 defines that to be its MD5. Only checked bytes are cached. An object that was referred to with no ETag must keep the one that the open file first saw.

**Test.** `client/clustertest/importeddamage_test.go`, `TestAnETagIsTakenForAnMD5OnlyWhereS3SaysSo`, `TestAReferencedObjectIsCachedAndItsDamageIsNoticed`, `TestAReferenceWithNoETagIsReadFromOneObject`.

**Cost.** Imported objects over 4 MiB, or read in ranges, or with another kind of ETag, are no longer cached on disk. On a store whose ETags look like MD5s, are not, and do not say so, small imported objects would read as damaged.

**What remains.** Other reads of imported objects cannot be checked. An import reads only a listing, so we have no hash of the bytes; an MD5 says nothing of a range; and the ETag of a multipart or KMS object cannot be computed from its bytes alone.

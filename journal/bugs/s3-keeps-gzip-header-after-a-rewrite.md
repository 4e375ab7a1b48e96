# A rewritten object was still served as gzip

**Found by** an independent test of the connectors.

**How it showed.** An object with `Content-Encoding: gzip` was rewritten on a mount as plain text. Browsers could not read it.

**Cause.** An edit dropped the ETag, checksum and user metadata, but not the encoding.

**Fix.** It drops that too.

**Test.** `s3api.TestMetadataGoesWithTheBytesThatItDescribed`.

**Cost.** A file that is still gzip after an edit is served as its plain bytes.

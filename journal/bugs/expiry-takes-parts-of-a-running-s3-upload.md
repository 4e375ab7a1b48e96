# Expiry took the parts of a running upload

**Found by** an independent test of what keeps and deletes data.

**How it showed.** A rule on a bucket took the early parts of a long upload, which then failed with `InvalidPart`.

**Cause.** Parts are plain files, with no writer or lock.

**Fix.** A pass leaves out an upload's directory while its write lease lasts.

**Test.** `gc.TestExpirySparesAnUploadWhileItsLeaseLasts`.

**Cost.** An abandoned upload stays for its seven days. One that lies deeper than the rule, and is idle, [still went](expiry-takes-a-projects-paused-upload.md) with a directory that was all old.

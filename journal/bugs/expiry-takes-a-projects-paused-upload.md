# Expiry took a project's paused upload

**Found by** an independent test of the fixes to expiry and S3.

**How it showed.** A token for one directory left an upload idle for the time of the bucket's rule. It then got `NoSuchUpload`.

**Cause.** A directory that was all old went unread, so the pass never met the upload in it.

**Fix.** Such a directory is first searched for live uploads, level by level. A whole walk was rejected, since clones can make it endless. To store the upload's path with its lease would be exact, but changes the format.

**Test.** `gc.TestExpirySparesAnUploadWhileItsLeaseLasts`.

**Cost.** Up to 10,000 entries are read for a directory that expires and has subdirectories. An upload whose directory lies beyond those still goes to the trash.

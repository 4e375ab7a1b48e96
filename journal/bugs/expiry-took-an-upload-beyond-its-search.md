# Expiry took a paused upload in a project of over 10,000 entries

**Found by** an independent test of 2802e2b1, of large trees.

**How it showed.** The acknowledged parts of an S3 upload went to the trash with their old project, and the upload failed with `NoSuchUpload`.

**Cause.** The search for uploads read 10,000 entries, files included, and then answered "none".

**Fix.** It reads every directory that has subdirectories, and clones only once. Beyond 200,000 of those it answers "perhaps", and the project expires in parts. To answer so at 10,000 entries would have split most real runs into many items of the trash.

**Test.** `TestExpirySparesAnUploadWhileItsLeaseLasts`, behind many entries and beyond the search.

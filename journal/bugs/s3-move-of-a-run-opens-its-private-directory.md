# A move through S3 opened a run's private directory

**Found by** an independent test of the connectors.

**How it showed.** After `aws s3 mv --recursive`, a directory of mode 0700 had 0755, and its files of mode 0644 were readable by all. So it was after a copy from `BUCKET--at--NAME`.

**Cause.** A copy kept the file's own mode. The directories that its key implied got the usual one.

**Fix.** Each stands for the source's directory at the same distance from the file, and gets that one's owner, group and mode if it is private. Copied parts carry that in their labels.
The first fix asked only who may enter, and an independent test saw 0711 become 0755.

**Rejected.** To take from the file what its directories denied. A copy of one result into an open directory is how a user publishes it, as with `cp`.

**Test.** `s3api.TestADirectoryThatACopyImpliesIsAsPrivateAsItsSource`, and a row of the scenario `private-stays-private`.

**Cost.** Such a directory outlasts its last key.

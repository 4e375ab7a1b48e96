# The container image had no /tmp

**Found by** an independent test of 2802e2b1, of the operator's tools. That was by reading.

**How it showed.** A dry run of a large tree, or the first count of a full bucket, spills its table to temporary files. In the image that would fail, and so a full bucket could not be emptied.

**Cause.** The image starts from `scratch`.

**Fix.** It has a `/tmp` that its user owns. The image has not been built with this change.

**Test.** `TestTheImageHasEveryDirectoryThatAServerWritesIn`, which only reads the Dockerfile.

# `sync --delete` took an upload with its directory

**Found by** an independent attempt to break the mends of the clients.

**How it showed.** The source lacked a directory in which an upload through S3 was under way. The sync removed both.

**Cause.** The comparison passed over the upload, but a directory that the source lacks went as one item.

**Fix.** The upload stays, with the directories that lead to it, and all else in those goes. To refuse the sync would let an abandoned upload stop it for days. `--force` removes the directory whole.

**Test.** `TestASyncDeletesAroundAnUpload`.

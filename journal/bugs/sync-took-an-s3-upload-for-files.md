# `sync` took a running S3 upload for files

**Found by** an independent test of the clients.

**How it showed.** `sync --get` fetched an upload's directory, and a sync back made it again as junk. `sync --delete` removed a running upload.

**Cause.** The walk left out the stages of tasks, but not the directories of uploads.

**Fix.** `sync`, `get -r` and Python's listings leave out both, and `sync` does so in a local source too.

**Test.** `TestASyncLeavesUploadsAlone`.

# A replaced output reached the trash with holes, and its `close` succeeded

**Found by** the outside check, and reproduced by an independent review of open files.

**How it showed.** A file was replaced while its writer's mount was paused for longer than `--history`. The item in the trash had zeros for all that had been synced before.

**Cause.** The version that the save started from had expired. The committer made an item of the edits alone, and answered as if that were the file.

**Fix.** Whatever replaced or removed the file put it in the trash, with the writer's record. A server now takes the start from there (`server/trashedstart.go`). If it is not there, the answer says so, and every `fsync` and `close` fails with `EIO`.
An earlier pin would not have done, since a paused mount's pin expires too.

**Cost.** Such a save reads up to 100,000 items of the trash from its start on, and as many from the replacement on.

**Test.** `mount.TestAWriterWhoseStartHasExpiredGoesOnFromTheTrashOrFails`.

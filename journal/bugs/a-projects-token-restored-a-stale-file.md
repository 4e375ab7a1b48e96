# A project's token restored an old file in place of one that went with a directory above

**How it showed.** An admin removed `/runs` whole. With a token for `/runs/42` alone, `trash restore /runs/42/results` exited with 0, and brought back a draft that had been replaced.

**Cause.** [The check for such a directory](trash-restore-brought-back-a-stale-file.md) lists the trash, and the servers left out the item, which that token may not read.

**Fix.** For a directory with files that was on the way to one of the token's paths, a listing has a message with only the id and `hidden_path`. The restore is refused, and names the item.
The message has no `path`, so `trash list`, `trash empty` and older clients pass over it.

**Test.** `TestAProjectsTokenRestoresNothingOlderThanWhatWentWithADirectoryAbove`, in `client/clustertest`.

**Cost.** One more field in the protocol. The token learns the item's id, and that it has a file. It is refused even if none of those files is its own: it can restore by id, or ask an admin.

**What was rejected.** The client could refuse whenever a directory that it may not read is newer than the items. That would also refuse after `rm -rf` on a mount, where the token has all its items.

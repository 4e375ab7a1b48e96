# The trash as a tree of its own

**The problem.** Each item was a row of the catalog. A mount that unlinks 55 files a second makes 33 million rows in a week, and the catalog
was then rewritten whole. Expiry deleted rows one by one, at most 2^20 in a collection, which is 25 million a day, and only when a collection
began. A restart replayed those deletes one cold block at a time: the first write came 38 s after a million items had expired, and 80 s after
80,000 had been discarded. Since a row had to be put, a write that set `Trash` could not be applied beside others, and those are the mount's and S3's.

**What was built** (88f18ee, 12e91e1). One B+tree in order of time, in the packs of the directories. The path, time and author are in the key, so the
values are plain entries, and the collector traces the tree as it would a directory. Edits go to small trees in memory and read nothing; the next
checkpoint applies them. Expiry commits one position, the floor. Each key carries running totals, so the size of what expires is a subtraction.

| measured, on a busy machine | |
|---|---|
| A million items expire (`go test ./internal/maintenance/gc -large -run ExpiryIsOne -v`) | one commit; under 2 KB is asserted |
| The routine collection after that, in simulated time | 667 MB to 0.1 MB in 7 s |
| A million items expire on `coppice dev`, and all three servers get SIGKILL at once | the first write after 9.4 s |
| `trash list` of a million fresh items; with a path that matches none | 5.8 s; 0.4 s |
| `trash restore` of 30,000 files that were removed one by one | 4.5 s |

**Options that were only argued.**

- *Keep the rows, and delete ranges of them.* The catalog's packs cannot be compacted, so every item would be copied at each renewal.
- *Put items straight into the stored tree.* Then a write can wait for a block, a replay reads one path for each discard, and one damaged leaf stops all deletes.
- *Trace the horizon's trash, as the horizon's tree is.* It is simpler, but emptying the trash would free nothing for a day. The collector instead traces
  the newest checkpoint's, cut at the horizon along one path. `coppice gc` waits up to 15 s for a checkpoint that has dropped what has expired.
- *A directory for each checkpoint, with exact totals.* It needs a second level and still cannot skip a damaged leaf. Running totals ignore
  what was taken from the middle, so discards are counted apart; that only steers when a full trace is made.
- *An index by path.* It would cost a random insert for every delete. A listing by path scans instead, newest first for a restore, and `--since` bounds it.

**Undoing `rm -rf`.** The kernel sends an unlink for each file, and nothing says that they belong together. Restoring all that was ever beneath the
path would bring back a week of temporary files. So the SDK takes the newest item beneath the path, and those that the same token removed before it with no
pause of a minute. It leaves out what was replaced, and what was removed from an earlier directory of the same name. The mount now sends
empty directories to the trash too, or they and their modes would be lost. A file that the same token removed on purpose just before does come back.
The restore is many commits, not one: a transaction has a bound, and a run directory has none.

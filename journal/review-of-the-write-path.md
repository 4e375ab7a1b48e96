# An independent review of the new mount, the write handle and marks

## Two suspicions, both true

- An item that the handle builds [hid a live writer](bugs/an-item-hid-a-live-writer.md). That is mended.
- A `Writer`'s first save, in doubt and then kept or forgotten, makes a second file if the first has moved. That is a [known issue](../docs/known-issues.md).
  "Never made" and "made and moved" look alike without an id. To refuse both would break `TestAFirstSaveInDoubtCanBeMadeLongAfterTheOutage`, which 0fba283 promised too.
  To make the file first, as a mount does, would cost each new file a commit, and show it before its bytes.

## The limits of Linux

All seven counter-examples fail as their rows say. The verdicts on their causes come from reasoning, and were not checked in the kernel's source.

| row | verdict |
|---|---|
| a long append | Linux. The cut came at 1,044,481 bytes, which is 255 pages and one byte. |
| `RWF_APPEND`, `RWF_NOAPPEND` | Linux, for a mount that reads nothing of its callers. |
| a rename into a moved working directory | Linux, which refuses by its own tree of names. |
| a lock's `ESTALE` | Linux has one cache for an inode. To fail the lock, and not the reader, is our choice. |
| two inodes | Linux forces a choice: one inode would cost exact renames, and a reader's own version. |
| a directory's times | Half ours. The two requests look alike, but `--no-leases` is exact, so this is the price of speed. |

The mount reads only its own `fdinfo` and `mountinfo` in `/proc`. It compares the thread numbers in requests, and does nothing else with them.

## The tests that went

Forty tests of marks had given way to one, with no lost mark and no doubt in it. Of the 29 that need only calls which still exist, 10 failed.
Seven of those showed [two bugs](bugs/a-guarded-finish-followed-a-rotated-log.md). All 29 are back. A lost mark guarded its path only once its client knew of the loss, so it now asks a server first.
Two things are still narrower than at 0fba283. Neither makes a part whole, and each has a marked test:

- A `Writer` that was opened before a resume must resume again when it replaces the file.
- A mark cannot be finished where its token may only read.

The mount's dropped tests were judged by their names and reasons, and two were read. One, of a dead writer behind a live one, is back as a case.
The other held that a descriptor cannot read or write a file that is put over its own with a stricter mode. Now it can, as after `cp` and `chmod` on a local disk.
Publish a secret by a move.

## Two mounts, used as a lab would

On the `hostile` store these were right: redirections, 120 appends from four shells, counters under `flock`, SQLite with journals across mounts and with WAL on one,
git's commit, push, `gc` and clone, `rsync --inplace`, `tar`, and Python's `tempfile` and `mmap`.
After `kill -9` of a mount under four writers, all 173 closed files were whole, the open one was unfinished with its synced bytes, and its lock was free in about 8 s.

Two jobs that ran `> out` left a mix in 2 runs of 9, when the second to open was the last to save. That had just been mended elsewhere (`bringsNothing`), and then it was 0 of 9.

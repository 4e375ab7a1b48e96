# Attacking the late mends

An independent tester ran each attack on real processes, and most of them on 2802e2b1 too.

## What broke

| mend | find |
|---|---|
| Python's transactions | [A callback's file was left out](bugs/a-transaction-was-committed-without-its-callbacks-files.md), which was new. [Another task's file was dropped](bugs/a-transaction-dropped-another-tasks-file.md), as before. |
| the order of a restore's hand-over | [It started the servers before its last check](bugs/a-restore-started-the-servers-and-then-refused-its-backup.md), which was new. |
| small parts of ranks | [The rerun of an MP4 was unfinished](bugs/a-rerun-of-an-mp4-was-unfinished.md), which was new. |

All four are mended. For the last, a least number of zeros was rejected, since a first rank's part may have one byte.

A fifth is [mended too](bugs/an-audit-of-a-quiet-tree-never-passed.md). After an upgrade, `gc --audit` of a quiet tree with 30,000 rows of restores still failed when the history had passed 16 times.

## What held

- **Libraries in a transaction,** with pools that are older than it: 15 ways to write with dask, zarr, pyarrow, pandas and asyncio do as at 2802e2b1.
- **Two restores into one place.** The first was paused before it reached the servers, and then won, won with the same backup, or lost. Or the second was killed before its deletes. Each tree passed `fsck --data`, took a write, and outlasted a `recover`.
- **Mixed releases.** A server of 2802e2b1 followed a new committer through a write of 5,000 files and 10,001 directories, a rank's part, links, restores and a collection. Its 15,000 entries differed only in `posix.link`. Old servers then took over, and passed `fsck --data`.
- **Links,** made by either release, can be written once their source is gone, and not before.
- **`cp -p` in a user's task.** Seven ways to edit or move a copy kept it private, and four harmless scripts kept their modes.
- **`gc --audit` after an upgrade** passed after 10 minutes with a small catalog, and a history of 20 s. The reply cache keeps the older packs for that long.
- **Restores and quotas.** Six restores that fit, or whose quota was cleared or moved, do as before. One that does not fit exits 12.

## The changed checks

| check | verdict |
|---|---|
| `minio-import-omits-a-key` | Stricter: a warning does not pass it. |
| the scenario of another thread's file | The pytest case is as strict, and waits on events. The narrower scenario stays marked. |
| the scenario of 5,000 directories | The pytest case is stricter, with 10,001. It took 48 s on an overloaded machine, and asserts no time. |
| `TestALinkDoesNotTellThePathOfItsSource` | Stricter: it also looks at a move's answer. |
| `TestAnAuditNamesTheCatalogIfAnEarlierReleasePutBytesThere` | The former steps are one of three cases. |

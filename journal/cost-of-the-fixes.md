# What the fixes cost

The fixes after 9ef8606 were kept whatever they cost, and nothing was tuned or profiled. [docs/performance.md](earlier-figures.md#what-the-fixes-cost) has the runs.

- **The servers.** Up to 150,000 operations a second, each takes 3 to 9% more CPU, by the medians. The p99 of reads is half as long again at 120,000, and nearly three times as long at 150,000. At 200,000 all three runs fell behind, where 9ef8606 did not.
  By reading, the new work for each write is the search for unknown fields, the counting of its cost, the look for earlier writes that it would disturb, and a trash item for what it removes.
- **The bucket.** Before spares, a write at 200,000 a second stored 790 to 820 bytes, against 740. What is replaced or removed now stays for a week.
- **[Spares](spares.md).** At 120,000 a second a write now stores about 1,280 bytes, against 860 at 9ef8606, and the PUTs of metadata have risen from 137 a second to 265. A write's median has risen from 63 ms to 74, and at 20,000 from 49 to 58.
- **Everyday work on a mount** takes 30 to 40% longer where one step waits for another. Before spares it took up to 10% longer. They are the likely cause, since they slow a lone write by about a third, but no run has tested that, and the machine was overloaded.
- **Compaction** traces once more, to check what it copies. **`import`** first waits 30 s, and **`get`** syncs each file.
- **One name** is replaced at most once in a commit.
- **A mount** lists `/proc` at each last close, and overwriting a small file takes two commits: see [last-close.md](last-close.md). Most closes carry [one more operation](bugs/a-guarded-finish-went-to-another-file.md).
  A rewrite of a file that others keep changing takes [up to eight more tries](bugs/a-rewrite-undoes-a-chmod-that-comes-just-before.md).
- **With `--cache`,** a remembered `stat` of a file took 75 µs, and not 1.2. Since then it asks the mount for [each element of its path](bugs/a-copy-went-to-the-old-directory.md), which has not been timed here.
  Any other call asks a server for each element, and so waits in an outage.
- **In an outage,** a save to a silent store [fails after its timeout](bugs/a-silent-store-held-a-close-past-its-timeout.md), where it used to wait, and its bytes are kept. `recover`, `relocate` and listings of the store [fail after 10 minutes](bugs/one-object-that-hung-held-a-command-for-ever.md).
  No member can be [added](bugs/a-server-with-another-store-became-a-member.md) while it cannot reach the store. After a first save in doubt, [a removal](bugs/a-removal-missed-a-first-save-in-doubt.md) needs a server.
- **On slow connections,** a block that needs over 11 s takes [up to three times as long](bugs/a-slow-block-never-came.md).
- **The trash's** replaced nodes [stay for `--history`](bugs/a-rebuilt-root-lost-the-trash.md), and each trace reads them.
- **A copy from an old version or the trash** has [its source's path in its row](bugs/recover-dropped-the-writes-made-without-a-block.md) of the catalog. A tree that has been recovered scans those rows when it replays: 0.9 s of simulated time for 50,000.
- **Scripts** must [leave a flag out](bugs/an-empty-flag-meant-the-default.md) to get its default, and an S3 PUT [must give its length](bugs/s3-put-of-no-length-emptied-the-object.md).
- **Long listings** of a busy directory are charged for what they keep. Beyond about five of one token on a server, they go a page at a time.
- **Backups, restores and prunes** wait for the store to settle, 30 s at a time.
- **Formats.** Commits have a new kind of change and record totals. Such commits have the format number 4. An entry that has been resumed has [the field `resumed`](bugs/a-lost-mark-finishes-for-one-who-resumed-it.md), and its commit the number 5.
  A write that is answered as forgotten takes [about 25 bytes of log](bugs/forgotten-write-was-applied-by-the-next-committer.md). Old trees open, but an older binary cannot read new commits. Records of failed saves that an older binary kept are refused.
- **The protocol** has `Write.of_token`, `LockState.marked`, `Entry.dead_writers`, `Entry.writers`, `Entry.resumed`, `Mark.counted_in`, `Hello.history_ms`, `WatchRequest.sought`, `ServerStatus.stuck`, `TrashItem.hidden_path` and `SignUploadRequest.found_full`, which an older server passes over or leaves out.
  So all servers are upgraded together, and before the clients. A chunk is at most 256 MiB, and not 5 GiB.

The rates and the everyday work were last measured at 48061c5. Each bug's file in [bugs/](bugs) has its own cost.

## Earlier runs

`coppice bench lab --rate N`, three runs each, alternately, with `--workers 40000` above 20,000 a second. Latencies are in ms. No run had a wrong answer.

| rate, time | commit | answered a second | write p99 | read p99 | CPU for each, µs |
|---|---|---|---|---|---|
| 20,000, 25 s | 9ef8606 | all | 113, 102, 102 | 19, 10, 8 | 299, 279, 271 |
| | 10d30da | all | 104, 103, 100 | 10, 13, 7 | 290, 297, 266 |
| 150,000, 30 s | 9ef8606 | all | 130, 126, 132 | 36, 36, 36 | 103, 103, 103 |
| | fb11e28 | all | 188, 133, 134 | 131, 58, 68 | 107, 108, 107 |
| 150,000, 30 s, another day | 9ef8606 | all | 138, 139, 125 | 43, 46, 35 | 99, 98, 103 |
| | 6bd480e | all | 295, 130, 138 | 309, 65, 85 | 103, 107, 109 |
| 150,000, 30 s, with [spares](spares.md) | 9ef8606 | all | 257, 123, 129 | 118, 35, 35 | 91, 102, 103 |
| | b392b67 | all | 187, 138, 146 | 93, 62, 55 | 105, 108, 107 |
| 200,000, 25 s | 9ef8606 | all | 255, 311, 190 | 137, 134, 63 | 76, 78, 79 |
| | 10d30da | 167,000, 164,000, all | over 60 s, over 60 s, 247 | over 60 s, over 60 s, 350 | 99, 105, 88 |

So 150,000 held in eight runs of nine; the host was busy during the one that missed, and during the first pair with spares. On that day's host the older code held 200,000 in only one run of three.

Everyday work through a mount, on `coppice dev`, in seconds. Each figure is the median of three runs, alternately, and every task succeeded.

| | 9ef8606 | 492d0f0 |
|---|---|---|
| unpacking 100 small files | 8.0 | 8.7 |
| `rm -rf` of those | 3.9 | 3.9 |
| `git clone` of those | 12.6 | 13.4 |
| a series of sqlite transactions | 46.9 | 51.6 |
| writing 64 MiB | 0.35 | 0.36 |
| 64 threads write 640 files in one directory | 0.72 | 1.02 |
| 64 threads write and rename 256 temporary files | 21.9 | 21.0 |
| two mounts append 100 lines under `flock` | 8.2 | 8.3 |

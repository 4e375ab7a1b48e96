# What the fixes cost

The fixes after 9ef8606 were kept whatever they cost, and nothing was tuned or profiled. [docs/performance.md](../docs/performance.md#what-the-fixes-cost) has the runs.

- **The servers.** No difference shows at 20,000 operations a second. At 150,000 each takes 4 to 8% more CPU, and the p99 of reads has about doubled. At 200,000 two runs of three fell behind, where 9ef8606 did not.
  By reading, the new work for each write is the search for unknown fields, the counting of its cost, the look for earlier writes that it would disturb, and a trash item for what it removes.
- **The bucket.** At 200,000 a second a write stored 790 to 820 bytes, and before 740. What is replaced or removed now stays for a week.
- **[Spares](spares.md).** At 150,000 a second a write now stores about 1,280 bytes, against 820 at 9ef8606, and the PUTs of metadata have risen from 135 a second to 263. A write's median has risen from 66 ms to 80.
- **Compaction** traces once more, to check what it copies. **`import`** first waits 30 s, and **`get`** syncs each file.
- **One name** is replaced at most once in a commit.
- **A mount** lists `/proc` at each last close, and overwriting a small file takes two commits: see [last-close.md](last-close.md).
- **With `--cache`,** a remembered `stat` of a file takes 75 µs, and not 1.2.
- **Long listings** of a busy directory are charged for what they keep. Beyond about five of one token on a server, they go a page at a time.
- **Backups, restores and prunes** wait for the store to settle, 30 s at a time.
- **Formats.** Commits have a new kind of change and record totals. Such commits have the format number 4. Old trees open, but an older binary cannot read new commits. Records of failed saves that an older binary kept are refused.
- **The protocol** has `Write.of_token`, `LockState.marked`, `Entry.dead_writers`, `Entry.writers`, `Hello.history_ms`, `WatchRequest.sought`, `ServerStatus.stuck`, `TrashItem.hidden_path` and `SignUploadRequest.found_full`, which an older server passes over or leaves out.
  So all servers are upgraded together, and before the clients. A chunk is at most 256 MiB, and not 5 GiB.

The rate of 150,000 was last measured at b392b67, and the others at a437c03 or before.

Each bug's file in [bugs/](bugs) has its own cost.

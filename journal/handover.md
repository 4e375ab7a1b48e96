# Reading a fresh file

**The problem.** The `hostile` store hides each new key for up to 10 s. A file of up to 64 KiB travels in its commit, and can be read anywhere at once.
A larger one is in chunks, so the next task of a pipeline waited about 5 s for what the last one wrote. The goal: at 30 files a second,
the first byte within 250 ms at p99.

## Options

`coppice bench handover --seed 1 --duration 15s`: 450 files, 3 GiB, with history cut to 4 s and trash to 1 s to save disk. The machine had two to
four times more work than cores, so the times are rough, and each is of one run. The binaries were built from these changes just before the read path of f8e21ee came in.

| | writers | first byte p50, ms | p99 | write p50 | p99 |
|---|---|---|---|---|---|
| Wait for the store (`--server-flag=--handover-memory=0`) | stay | 1,462 | 9,304 | 123 | 402 |
| The writer serves it (2801b1c, `COPPICE_SERVE_CHUNKS=1`) | stay | 6 | 62 | 128 | 414 |
| | exit (`--writers-exit`) | 1,054 | **9,249** | 193 | 817 |
| **A server holds a copy** (590f6a7) | stay | 20 | 190 | 173 | 690 |
| | exit | 9 | 152 | 193 | 1,168 |

When the writer serves, a server keeps only its address, checks the reader's rights, and signs the range with the writer's secret. That costs no
second upload, and it is the better way while the writer lives. But a task that exits, as `coppice put` does, takes its chunks with it, and that is
the usual case: the next task starts because the last one ended. It also needs an open port, and a certificate, on every worker. It was removed in 8675092.

Only argued: a helper process that outlives the writer has the same port, and dies with its container. Holding the acknowledgement
until the store shows the chunk moves the wait to the writer. Having each server relay for its own clients sends the bytes over three links, not two.

## The choice, on the new read path

| | seconds | first byte p50, ms | p99 | longest | last byte p99 |
|---|---|---|---|---|---|
| SDK (d01ea32) | 60 | 4 | 34 | 8,777 | 247 |
| SDK | 20 | 7 | 70 | 139 | 382 |
| SDK, 15 files a second | 75 | 4 | 17 | 38 | 132 |
| `--writers-exit` | 20 | 12 | 84 | 120 | 467 |
| `--via mount` | 20 | 19 | 109 | 127 | 665 |
| `--via s3` | 20 | 16 | 190 | 371 | 316 |

No file was wrong. In the first run at least one file waited for the store, and the cause was not recorded. One possible cause was real: the holder follows from the
list of running servers, which can differ between the write and the read. Readers now try two more servers. The other five runs have that change, and no such wait in 3,525 files.

With the writer gone and a server killed right after `coppice put` of 60 MiB, `coppice cat` gave the right bytes after 4 s.

## Details

- **No cost where nothing is hidden.** A flag would be set wrongly, and a probe object would need cleaning up. Each server instead sends a HEAD for a commit that has just
  been published, at most every 5 s after its first eight. On the `calm` store a run of 10 s took 37 s of processor time in all, and 36 s with copies turned off.
- **The copy before the store.** Asking the store first costs a 404, of 100 ms at p99. A file that has not changed for a minute gets no grant, and goes straight to the store.
- **Long streams.** Only the first 256 MiB of a save are copied, and its short last chunk. More would push out the copies of other files. This bound was argued, not measured.
- **The holder checks no hash.** A key holds its writer's lease, so a writer can spoil only its own copies, and readers then go to the store.

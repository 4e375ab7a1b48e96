# One write path

The mount kept a whole copy of each file that it wrote, and every save uploaded all of it and replaced the entry. At 5a420a6,
threaded samtools uploaded 3,283 MB for a BAM of 337, `truncate -s 10G` uploaded 10 GB of zeros, and 100 appends from two mounts left
about 50 lines. The SDK, S3 and the mount each had an uploader and a memory bound of their own.

Now the SDK's `Writer` (6d644cf) holds only what was written, and saves by a patch. **The options that lost were argued, not built.**

## Measured

On `coppice dev` with the `hostile` store, at a7e5fce. Each is one run, on a shared machine at a load average of about 50, so the times are rough.
Bytes are counted at the store, and include hedges.

| | result |
|---|---|
| 8 mounts, 1,000 times `echo >> log` each, no lock | 8,000 whole and distinct lines in 57 s; nothing in the trash |
| two `dd conv=notrunc` on two mounts, 32 MiB each, at once | both halves kept |
| `samtools view -@8 -b`, a BAM of 802 MB | 926 MB uploaded, or 1.15 times; **10.4 s against 4.6 s on the local disk** |
| append 100 bytes to that, and change one in its middle | 843 bytes uploaded, none fetched |
| `truncate -s 1T`, then `cp` of the BAM | 26 kB uploaded |
| `dd` of 10 GB of zeros | 545 MB of spool at most, 850 MB/s, 608 MiB of memory |

The aim for samtools was 1.3 times the local disk's time, and is missed. The reason, [measured later](large-file-checks.md#samtools), is that it calls `fdatasync` as it goes,
and each call waits for a PUT and then a commit. Answering before that would break the promise of `fsync`.

## Where unsaved bytes are

| option | verdict |
|---|---|
| A sparse file at the file's own offsets, with holes punched | Linux only, and every `put` would need a disk. |
| A log of writes, uploaded as it fills | Random writes would never join, and leave an extent each. |
| Whole chunks in memory, under one budget | A few stalled writers would hold all of it, as ten stalled PUTs blocked the S3 endpoint. |
| Pages of 64 KiB by offset, in memory while the budget lasts, and then in a file | Chosen. A writer waits only for uploads, which end by themselves. |

A chunk leaves the spool once it is stored, so its write lease is then the only thing that keeps it. That lease is for seven days, not two minutes,
so that neither an outage nor a failed save loses it. To read such a chunk back, the writer has a GET signed. Saving first would have
shown half a file, and cannot be done for one that is unlinked.

## An append whose outcome is unknown

| option | verdict |
|---|---|
| Send it again | It may be applied twice. |
| Look for the bytes in the file | Two equal lines cannot be told apart. |
| Keep its sequence awaited | The reply cache could then forget nothing of that client, and would soon refuse it. |
| Borrow an identity for each such save, and ask for its outcome by sending a refusal under it | Chosen (`client/doubt.go`). It works from another process too, so `coppice resave` uses it. |

If the reply cache has forgotten, a path that has not been written since proves that the save failed. Otherwise the whole file can be put at a new path, and a person has to compare.

## A file that changes under the kernel

Linux drops the answer to a `GETATTR` if the inode is invalidated meanwhile, and the read that asked then ends at the old size.

| option | verdict |
|---|---|
| One node, and notify the kernel of each change | That race. |
| A new node for each change | Right for readers. But two processes that write on one machine would stop seeing each other. |
| A new node, unless the file is open for writing here; then new handles bypass the page cache and the kernel's size | Chosen. |

`O_TRUNC` replaces the entry, and `ftruncate` patches it. As a patch, `O_TRUNC` would mix two jobs' outputs where one should win whole.

## A shell's `>`

It closes one descriptor before it writes, and FUSE does not say that another is left. Putting off every empty file until its release would let
`touch done` return before others can see it. So the mount looks in `/proc` for the descriptor that is left (b8ca055), and saves if in any doubt.

## Wrong guesses

- That a write of 1 MiB is one request. From a buffer that starts inside a page it is two, and a save could fall between them.
- That an open file can keep 32 pieces, whatever their size. Once a piece could be 64 KiB, fio's random reads of 20 MiB fetched each many times,
  and `.ci/mount` took 190 s. With a bound on bytes alone, that job's check on another mount takes 20 s.

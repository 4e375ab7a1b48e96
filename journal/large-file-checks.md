# Large files on real processes: fsx, fio and samtools

Two aims of [the write path](writer.md) had not been shown: that random changes agree with a local file while servers fail, and
what a BAM of over 2 GB costs. **No wrong byte was found. The aim for bytes uploaded is met, and that for time is missed.**

All runs were on `coppice dev` with three servers and the `hostile` store, on a shared machine of 32 cores at a load average of 30 to 110.
The scripts are not in the repository, so CI does not repeat them.

## Random changes, under faults

Sixteen workers each had two files, and a local copy of each. A worker opened both on one mount, made up to 60 random operations, closed them,
and went on at the other mount. The operations were writes, reads, truncations, `fsync`, `fstat`, `copy_file_range` within a file and between
the two, and reads and writes through `mmap`. A third of the turns used `O_DIRECT`. This is fsx's method, in a program of our own.
Runs 2 and 3 added bursts of up to 600 tiny writes, appends through a second handle, and whole reads through a third.

After half of the turns, a mount or the SDK read one file whole. Some of those versions were named, and read back after later changes and collections.
Beside that, four fio jobs wrote at random (4 KiB; 4 KiB to 1 MiB; `libaio` with `O_DIRECT`; `mmap`), and verified on the same mount and then on the other.

Meanwhile the committer was killed, paused, cut off from its peers or from the store, or restarted with an empty disk; two servers or all three were killed;
and one was restarted while another was dead. Collections ran in a loop, with 15 s of history and 60 s of trash.
At the end all servers were killed and restarted, every file and remaining name was read, and `fsck --data` passed.

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| commit | 57c694e | a6c4bbe | 14879d3 |
| seconds; faults | 120; 12 | 240; 25 | 150; 14 |
| largest file | 40 MiB | 10 MiB | 10 MiB |
| turns | 1,203 | 1,517 | 1,036 |
| single writes; reads | 10,599; 8,695 | 12,126; 9,741 | 8,117; 6,577 |
| truncations; syncs; clones | 2,145; 2,140; 3,899 | 2,430; 2,470; 4,654 | 1,646; 1,616; 3,045 |
| named versions read back | 309 | 379 | 251 |
| fio rounds | 93 | 306 | 196 |
| collections that finished; MB deleted | 14; 743 | 13; 762 | 9; 349 |
| wrong answers; workers or fio jobs stopped by an error | 0; 0 | 0; 0 | 0; 0 |

The check can fail: when the workers changed one byte in one write of fifty, it reported ten differences in a run of 8 s.

After run 1 the names were released and the files removed. The store's directory fell from 5,196 MiB to 424 in 42 s, and to 122 in 87 s,
when the collector counted 25 live bytes. It was not watched any longer.

Not covered: mounts were not killed, no two mounts had a file open at once, and nothing was moved over an open file.
Punching a hole with `fallocate` is refused with `EOPNOTSUPP`.

## samtools

At 57c694e, with 12.8 million random reads. The aims were 1.3 times the file's size, and 1.3 times the local disk's time. Each row is one pair
of runs, one after the other, under `strace` for the syncs alone, so the times are rough. Bytes are counted at the store, and include hedges.
Each output had the same MD5 as the local one.

| | BAM | uploaded | local | mount | ratio | in `fdatasync`: local; mount |
|---|---|---|---|---|---|---|
| `view -@8 -b` | 2,422 MB | 2,723 MB, 1.12 times | 35.4 s | 48.8 s | **1.38** | 3.8 s; 16.7 s |
| the same again | 2,422 MB | 2,710 MB, 1.12 times | 30.5 s | 54.6 s | **1.79** | 1.7 s; 18.1 s |
| `sort -@8 -m 700M`, which needs no temporary files | 2,390 MB | 2,654 MB, 1.11 times | 51.0 s | 68.6 s | **1.34** | 1.6 s; 16.9 s |

**The time goes in `fdatasync`.** Every run calls it 107 times, once for each 23 MB. The median call takes 147 to 156 ms on the mount, and 15 to 23 ms locally.
The extra time in those calls is 96%, 68% and 87% of the difference. They wait for the store and not for a processor, so expect a worse ratio on a quiet machine.

The mount took 17 to 20 s of CPU and at most 393 MiB for a run, where samtools took 113 to 133 s. In a profile of 10 s, half of the mount's samples were
in the kernel, 26% in SHA-256, and 7% in copying and clearing memory.

| one `fdatasync`, after writing | 100 bytes | 256 KiB | 4 MiB | 8 MiB |
|---|---|---|---|---|
| median of 25 | 44 ms | 78 ms | 130 ms | 219 ms |

So a call is a commit (44 ms), a PUT's round trip (34 ms), and the rest for the bytes of the last chunks. The store takes 90 MiB/s on one request.

Nothing was changed. **These options were only argued:**

| option | verdict |
|---|---|
| Smaller chunks for a file that is synced often | The next thing to try. It could bring a call towards 78 ms, and so halve the wait, for several times the objects and PUTs. |
| Send the commit beside the PUT | A commit could then name a chunk that the store never gets. |
| Answer `fdatasync` early | It breaks the promise of `fsync`. |

## A small change to a large file

On a file of 5 GiB, made of clones of the BAM, appending 100 bytes and changing one in the middle, each with an `fsync`, uploaded 1,462 bytes and fetched none.

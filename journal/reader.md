# Reading large files

**The problem.** Each open file read ahead 64 MiB and kept 128, with no total, and the only cache was the kernel's. At first every read took whole
chunks: 100 regions of 1 kb from a BAM fetched 1.3 GB. Ranged reads cut the bytes, but a region then waited for the store several times in a row.

All figures are from `coppice dev` on the `hostile` store, with bytes counted at the store, repeats included. Other work kept the machine overloaded, so times are rough.
"Before" is 5d59a7f, and "after" is f8e21ee unless it says otherwise. The BAM is 331 MB: 3 million random reads of 100 bases, five deep.
Deeper data has larger regions. The next section gives the rules that were chosen.

## What is fetched

| the read | what is fetched |
|---|---|
| under 16 KiB, at a new place | the pieces that hold it |
| larger, at a new place; or at the start | at least 256 KiB. From its start, a file of up to 1 MiB is fetched whole. |
| one that goes on from another | up to half as much as has been read so far, if that is more than it asks for |
| one that has gone on for 1 MiB, a *stream* | a *window* ahead of it, which grows fourfold each time the reader has to wait, up to eight times what it has read |
| a range known beforehand (`get`, S3, `WriteTo`, `Narrow`) | all of it, side by side, and nothing beyond it |

A lone stream fetches 8 MiB a request, and several down to 2 MiB. One open file can have 16 streams. A request that is late is repeated beside the first, which adds some bytes, unless it is only sharing a thin link.
No request is given up while its bytes keep coming. On a mount the kernel reads ahead too, by 128 KiB.

## Regions

`samtools view BAM` with 100 regions of 1 kb, on a fresh mount with an empty cache. The middle rows were tried on the way to f8e21ee, and are not kept.

| | kernel's read-ahead | MB | GETs | seconds |
|---|---|---|---|---|
| before: just the pieces asked for, doubling | 4 MiB | 83 | 620 | 8.3 |
| 256 KiB at a jump, and again at each miss | 128 KiB | 49 | 213 | 3.9 |
| 256 KiB at a jump, then half the run | 4 MiB | 71; 74 | 239; 253 | 3.5; 3.9 |
| the same | 256 KiB | 48; 49 | 212; 210 | 3.9; 4.1 |
| **after:** the same | 128 KiB | 44; 43; 43 | 206; 202; 205 | 4.1; 4.0; 3.9 |

The mount used to widen the kernel's read-ahead to 4 MiB. With a window of our own, 1.3 GB took 1.7 and 2.0 s with that, and 1.8 and 1.9 s without. So it is gone,
and a mount by root behaves as any other does.

**A wrong guess.** A stream first counted a read when it was answered. The kernel sends the next ones before that, so each looked like a jump, and
1.3 GB once took 12 s. A read now counts when it arrives.

## Memory

One list of all buffers, with the least recently used evicted, was only argued: under pressure it drops what was fetched ahead and is not yet read. Instead windows have a
share of their own, and are refused room beforehand. A window grows only when its reader waits, so a slow reader leaves room for a fast one.

| the first million lines of `samtools depth`, over clones of the BAM | mount's peak | fetched |
|---|---|---|
| before, 29 files | 2,555 MiB | 3.9 GB |
| after, 200 files, no disk cache | 508 MiB | 1.7 GB |
| the same, with the larger share for windows that is described below | 572 MiB | 1.6 GB |

The S3 endpoint had a budget of its own, which made each download reserve 128 MiB. It now uses the SDK's. 24 gets of 200 MB at once peaked at 797 MiB.

## One stream

5.3 GB with no disk cache, in MB/s, against 158 chunks of 8 MiB fetched straight from the store, 16 at a time, in any order and unchecked.

| | three runs | straight | |
|---|---|---|---|
| SDK | 949; 981; 973 | 1,052; 1,060; 1,084 | 90 to 93% |
| S3 endpoint, whose budget is twice as large | 1,474; 1,605; 1,492 | the same | 138 to 151% |
| mount, with 5/8 of the budget for windows | 878; 841; 858 | the same | **79** to 83% |
| mount, with 3/4, as it is now | 913; 976; 930 | 1,041; 376; 1,039 | 88% or more |

A mount is not told that the whole file is wanted, so its window has to grow first. A file of 1.3 GB, with the 5/8 share and while filling the disk cache, reached only 66 to 73%.

## The disk cache

The servers' cache was already a ring in one file, which needs no eviction, recovery or scan at its start. It became `base/diskring`, and both caches use it.
A file for each chunk was only argued: its bound needs a scan, or a count that processes share. So was a lock on the ring, which a paused mount would hold.
Without one, two processes can take the same room, and the checks then make that a miss.

A key that is just the hash would be unsafe. A server cannot confirm an upload, so a token that knows a hash can make a file that claims it. The key is therefore
the object's name, which holds the write lease too. The price is that the same bytes, uploaded twice, are cached twice.

A file of 1.3 GB, read again after a remount and a move of its directory, fetched no bytes in each of three runs, and took 0.9 to 1.0 s.

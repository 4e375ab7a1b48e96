# Large files through a mount

**Problem.** Beside a JuiceFS mount, four writers were no faster than one, a GB cost two to four times the CPU, and a random read from the disk cache took four times as long.
A slow writer cut a chunk every 2 s. A file of a few hundred KiB waited for three steps. Copies of fresh chunks crossed the committer's link. All of it still held at 3fa817b8, but that four writers were 1.4 times as fast as one.

**Method.** One mount writes 1.5 GiB in calls of 1 MiB, as one file or four, and another reads and checks it. Store, spools and caches are on tmpfs. Both systems get the request times, slow requests and bandwidth of `hostile`, and none of its other faults.
JuiceFS is 1.4.1 with its defaults, and Redis. The 32 cores were shared, with a load average near 70, and one build's figures varied by a quarter. None of this was measured on a quiet machine.

## The roofline

A request moves 90 MiB/s after about 40 ms for a PUT, and 30 ms for a GET. So the rate is the memory in flight over a request's time.

| | in flight | request | bound, MB/s |
|---|---|---|---|
| writes, before | 128 MiB | 8 MiB, 130 ms | 1,030 |
| writes, now | 224 MiB | the same | 1,800 |
| reads | 192 MiB | 8 MiB, 120 ms | 1,680 |
| reads of several streams, now | 192 MiB | 2 MiB, 52 ms | 3,870 |

One writer is also bound by its own calls, which take turns: the kernel's copy and ours took about 0.7 ms a MiB, which allows 1,500 MB/s. The first lease, the last PUT and the commit add about 0.3 s to any file.

## Result

MB/s, with every run shown, and the mounts' CPU in seconds a GB. Coppice's servers add 0.3 to 0.5, and Redis was not counted. JuiceFS and "after" took turns; a third run of "after" was cut short by a time limit. "Before" ran earlier.

| | JuiceFS | CPU | before | CPU | after | CPU | after, over JuiceFS's best run |
|---|---|---|---|---|---|---|---|
| write, one | 646, 318, 601 | 1.6 | 519 | 4.1 | 893, 980 | 2.4 | 1.4 to 1.5 |
| write, four | 392, 914, 855 | 1.8 | 722 | 4.1 | 1,284, 1,206 | 2.3 | 1.3 to 1.4 |
| read, one | 330, 335, 333 | 2.3 | 924 | 3.6 | 851, 809 | 2.8 | 2.4 to 2.5 |
| read, four | 1,213, 454, 444 | 2.2 | 1,073 | 3.5 | 1,603, 1,705 | 2.7 | 1.3 to 1.4 |
| again, from the disk cache | 1,187, 1,277, 1,356 | 1.1 | 1,415 | 2.1 | 1,483, 1,732 | 1.7 | 1.1 to 1.3 |
| random 128 KiB from it, reads/s | 2,995, 2,824, 3,047 | 2.1 | 665 | 12.2 | 2,148, 2,258 | 3.4 | **0.7** |

The aim was 1.5 in the first four rows, and only one clearly has it. JuiceFS's low runs probably met one of the store's slow requests. Of our CPU, SHA-256 is about 1.0 s a GB in writing and 0.7 in reading.

## Each change

| change | by itself |
|---|---|
| Chunks are sent from the spool's pages. Before, each was copied, so half the budget was in flight. And chunks that were kept for rereading filled the other half, so every new byte went through the spool's file. | With all of `hostile`'s faults: one writer 496 to 678, four 743 to 945. The price: a mount can reread the last 256 MiB that it wrote without the store, where it was 512. |
| Both hashes of a chunk in one pass (`base/twinsha`) | 712 to 1,029 MB/s on a core, or 0.43 s a GB. A doubling was expected. The one run through a mount was slower than the last (488 and 751), though its CPU fell by 0.3 to 0.6. |
| The timer saves a growing file once in 8 to 10 s | Five files at 250 KB/s for 26 s, and 21 small ones: 110 PUTs to 48. It also ends a stall of 0.2 s in every 2 s of a fast stream. Waiting 30 s would fill whole chunks, but P41 promises 10. By arithmetic the lab's 164 million chunks a day become about 40. |
| Spare write leases, from the second file in a minute on | The close of a file of 256 KiB: 116 to 60 ms, at the median. That includes faster commits, which came at the same time. A lone `coppice put` still takes three steps. |
| An open file learns the chunks of 256 MiB at once, after its first hit in the disk cache | Random reads 524 to 1,070 a second, and the servers' CPU 7.0 to 1.4 s a GB. |
| Each of those reads has its token checked again, while the disk is read | As first built, a revoked token read on for a minute, where 0fba283 checked it at every fetch. Random reads of 128 KiB through the SDK, with the server in the same process, in turns on three busy cores: 902, 1,104 and 1,146 a second if each is signed; 4,281, 4,486 and 4,502 with no check; **2,895, 3,306 and 3,181** with it. The table above is from before this. Waiting to be told of a revocation would cost nothing, but a client that is cut off is never told. |
| A jump that the cache can serve is not widened to 256 KiB | 1,070 to 1,896. |
| Four streams fetch 2 MiB a request | 937 at 8 MiB, 1,108 at 4, and 1,261 at 2. It takes five times the GETs or more, so a lone stream stays at 8 MiB, although it too gained (716 to 1,020). |
| A fetch waits 5 ms, not 250, for the cache's disk | With 1 ms, four streams went from 1,261 to 1,674, and roughly a tenth was not cached. With requests of 8 MiB it had gained nothing, which hid this limit at first. |
| No copies on members if two other servers run, and otherwise none on the committer | Not measured. Three servers have two thirds of the room that they had. |

**Tried, and not kept.** A kernel read-ahead of 1 MiB changed nothing (1,066 and 1,043 with four streams). Neither did 16 processors from the start.

**Only argued.** One write lease for all of a client's files would save more commits than spares do. But no chunk under a live lease is collected, and one kept save would then hold everybody's garbage for days.

**What is left.** Using the device's buffer as the spool's pages would take one copy out of a lone writer's calls. Read buffers are allocated afresh. On a store that hides fresh objects, copies still take a fifth of a writer's CPU.

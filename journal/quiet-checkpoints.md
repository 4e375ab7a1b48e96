# Fewer checkpoints under a light load

**The problem.** The lab's mean load is 350 files a second, and a checkpoint every 4 s holds 1,400 of them. Each leaves packs and rows for as long as any of
its files is kept, and nine tenths of what it writes is paths that the next replaces. On 385,000 files, the equivalent of a checkpoint a minute wrote 140 MB in 56 packs, against 525 MB in 525.

**Options.**

| option | verdict |
|---|---|
| Let only the tail's size start a checkpoint, or wait a minute | `fsck` and `coppice gc` wait for a checkpoint, and would need a way to ask for one. A start, or a read of an old version, would replay up to 4,000 commits. |
| Wait 20 s whenever the tail is small | No new request, since `fsck` waits 30 s. But on a tree that is written now and then, every `fsck` would wait for nothing. |
| **Ration small checkpoints:** one each 20 s, of which 100 can be saved up | Chosen. Small means under 20,000 changes, so from 5,000 writes a second nothing changes. |

**What it gains.** A write a second makes at least 39 checkpoints in its first 200 s, and 10 in 200 s once the ration is used. So the lab makes 4,320 a day, and not 21,600.

**What it costs.** The tail may be 20 s long, or 1,300 commits. A start and a read of an old version replay that, and a pin keeps it. That was not timed.
A recovery that has lost both copies of a commit may give up 20 s of writes, where it gave up 4.

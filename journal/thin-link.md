# A thin link to the store

At 250 Mbit/s, 4,000 files of 48 KiB should take 6 s. After 90 s, 193 were saved and 2.8 GB had been sent. The committer sealed dozens of
commits of 3 MiB at once, and hedged each. They shared the link, so none finished within the 5 s that a PUT had. That ended the epoch, and
the next sent it all again.

## What was chosen

`base/uplink` counts a process's PUTs. The fake store now has `link_bytes_per_second`, which all requests share.

- **A window** of 4 MiB, plus what was delivered in the last second. A fixed window was only argued: one that suits 100 Mbit/s binds a fast link.
- **No hedges while bytes queue,** unless a later PUT of the same size has overtaken the slow one.
- **A timeout on progress.** The epoch ends when no commit has been stored for 5 s. While the store answers other requests, the bytes
  in flight get their time at 1 Mbit/s on top. A store that is silent still costs only 5 s, so failover is as quick as before.
- **Checkpoints yield** to a burst of commits, because each small body crosses the link twice. They do so for 10 s at most: from here a store
  with a high latency looks much like a thin link, and there yielding would only fill the tail.
- **The SDK** already bounded its bytes. It now follows the same rule for hedges, and times an upload from the last byte that it sent.

## Figures

`coppice put -r` of 2,000 random files of 48 KiB, on `coppice dev` with the `hostile` store at 100 Mbit/s. The machine was very busy.
The first two rows were never committed. No epoch ended in any run.

| while commits queue, packs go | seconds | share of the link's rate | packs sent meanwhile |
|---|---|---|---|
| one at a time | 11.4 | 69% | 38 MB |
| one at a time, with pauses | 11.1, 12.5 | 71%, 63% | 30, 42 MB |
| **not at all, for up to 10 s** | 8.6, 8.8 | 91%, 90% | none |

Our wrong guess was to judge by the commits in flight. `put -r` sends a few large batches and waits, so there are moments with none, and
the packs rushed in. Judging by the last second's commits mended that. The commits came to 98 to 99 MB for 98 MB of files, so almost none was hedged.

In simulated time (`commit.TestAThinLinkOnlySlowsWrites`) the same files from 1,000 writers get 97%. Runs that outlast the yielding get
51% at 10 Mbit/s and 60% at 2. Half is the limit for a lasting load, until a checkpoint can refer to a body in its commit.

On the ordinary `hostile` store nothing changes. These are from the simulated pipeline of [hedging.md](hedging.md), 5 minutes each:

| commit | p99 in ms, without and with the link's rules | PUTs a second |
|---|---|---|
| 64 KiB | 89, 89 | 136, 136 |
| 512 KiB | 101, 100 | 131, 131 |
| 2 MiB | 138, 139 | 123, 123 |

`bench lab --rate 3000 --workers 400 --duration 10s` had a write p99 of 97 ms at 495601a and 94 ms with this change. Those are single runs on a busy machine, and higher rates were not tried.

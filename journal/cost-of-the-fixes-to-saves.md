# What the fixes to saves, opens and deletes cost

Those fixes lie on the hot path of a mount: each save describes its output, each open checks that its lookup is fresh, and each removal reads `/proc`. So we timed the main job before and after them.

The command was `coppice bench lab --via mount --rate 16000 --warmup 15s --duration 20s`, on 32 cores. 2b84dc28 and e24952cb ran alternately, three times each. No answer was wrong.

| | 2b84dc28 | e24952cb |
|---|---|---|
| calls answered a second | 12,847 · 14,610 · 16,000 | 5,728 · 16,000 · 16,000 |
| the mounts' CPU for a call, in µs | 661 · 615 · 651 | 1,201 · 687 · 639 |
| time spent waiting for the host's CPUs, in s | 263 · 374 · 218 | 575 · 9 · 237 |

The host was busy, and the rates follow its waits more than the commit. So this shows no cost, and could not have shown one of under about a tenth.

`sync` now does more for each file. For 100,000 files, the first one went from 0.9–1.0 s to 1.4–1.8 s, and one with no changes from 0.2–0.3 s to 0.5–0.6 s. With its cache lost, that takes 2.2–2.7 s.

## Again, with format 7

The same command ran on a quieter host, with 7c8579f4. That has the homes of removed files, the journeys of moved entries and the look for old disks. Every run answered 16,000 calls a second, and none wrongly.

| | 2b84dc28 | 7c8579f4 |
|---|---|---|
| the mounts' CPU for a call, in µs | 691 · 688 · 684 | 762 · 759 · 722 |
| the servers' CPU for a call, in µs | 333 · 357 · 364 | 336 · 348 · 320 |
| write p99, in ms | 365 · 193 · 162 | 212 · 188 · 322 |
| restart and cold audit, in s | 16.3 · 14.1 · 16.4 | 21.4 · 23.3 · 20.8 |
| time spent waiting for the host's CPUs, in s | 140 · 26 · 5 | 16 · 2 · 82 |

So all the fixes together cost a mount about 9% more CPU, and the servers nothing that shows. The latencies follow the host's waits.
The audit takes about 6 s longer in every run. We have not found out why.

## Through mounts and through the SDK

2b84dc28 and 4a818135 ran alternately, three times each, on 32 cores. Every run answered at the rate offered, and none wrongly.

| `coppice bench lab` | | 2b84dc28 | 4a818135 |
|---|---|---|---|
| `--via mount --rate 16000 --warmup 10s --duration 15s` | the mounts' CPU for a call, in µs | 712 · 670 · 704 | 768 · 763 · 768 |
| | the servers', in µs | 369 · 311 · 372 | 353 · 345 · 357 |
| | write p99, in ms | 175 · 367 · 171 | 201 · 307 · 219 |
| | restart and cold audit, in s | 13.7 · 16.3 · 17.1 | 22.1 · 21.7 · 23.1 |
| `--rate 150000 --workers 35000 --duration 15s` | the servers' CPU for a call, in µs | 103 · 85 · 85 | 83 · 84 · 82 |
| | write p99, in ms | 1,516 · 137 · 117 | 119 · 121 · 113 |
| | restart and cold audit, in s | 21.6 · 18.6 · 12.6 | 15.0 · 21.0 · 14.2 |

A mount still takes about 9% more CPU. Through the SDK no cost shows, and nor does the slower audit.

## The last fixes

The same two commands ran with 2b84dc28 and 56571ef2, alternately, three times each. No answer was wrong.

| | | 2b84dc28 | 56571ef2 |
|---|---|---|---|
| through mounts | the mounts' CPU for a call, in µs | 696 · 679 · 692 | 771 · 768 · 745 |
| | the servers', in µs | 335 · 363 · 360 | 359 · 350 · 342 |
| | restart and cold audit, in s | 16.4 · 16.0 · 16.8 | 24.9 · 22.8 · 20.4 |
| | runs in which the rate held | 2 | 2 |
| through the SDK | the servers' CPU for a call, in µs | 95 · 81 · 83 | 86 · 80 · 85 |
| | runs in which the rate held | 2 | 3 |

So a mount takes about 10% more CPU than before the fixes. The README's 20,000 for ten minutes and 175,000 were not measured again.

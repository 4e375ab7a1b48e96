# Waking cores: a second try at the rate through mounts

## The problem, and the outcome

`lab --via mount` [sustained 12,000 a second](figures-of-this-release.md), against a floor of 20,000 and a target of 40,000.

**These changes do not show the floor.** A lone program's deep lookups take about a third of the time, and a busy mount up to a tenth less CPU.
24,000 a second were answered but never held with the defaults. The one run at 20,000 after the changes was spoilt by the host.

Unless it says otherwise, each figure is from one run on a virtual machine of 32 cores (AMD EPYC, Linux 6.18): 13 s of warm-up, 8 to 15 s measured, and no audit.
No run had a wrong answer. The hosts had other tenants, and one setting gave write p99s from 836 to 1,622 ms, so only the CPU figures can be compared closely.

## Where the time goes

`perf record -a -g` at 20,000 a second, before the changes:

| µs an operation | in all | the kernel's waking and switching | the rest of the kernel | our code and Go's |
|---|---|---|---|---|
| mounts | 652 | about 300 | 100 | 250 |
| callers | 373 | about 190 | 140 | 40 |
| servers | 221 | about 20 | 20 | 180 |

Waking the caller alone is 38% of a mount's time, or about 15 µs for each answer. No function of ours is over 6% of a mount, with what it calls in libraries.
At 24,000 about five cores count as idle while 40 to 70 threads wait for one. We take that idle time for cores that are being woken, so the machine is full.
If all our code and Go's cost nothing, the kernel's 770 µs would allow about 35,000 on the other 27 cores. So 40,000 needs fewer lookups, or a kernel that answers on the caller's core.

A log of all requests that reached a worker showed nothing needless: hardly a `GETATTR`, no `GETXATTR`, and 0.3% of lookups made twice.

## Each change by itself

**The reader spins for the next lookup of a path** (`frugal.Spinner`). A lone program opens a directory at depth 12, every answer from memory. Three runs each, in turn, in µs:

| | without | with |
|---|---|---|
| on an idle machine | 929, 995, 975 | 258, 254, 357 |
| the CPU of both processes then | 687, 747, 724 | 307, 308, 404 |
| beside a busy loop on every core | 1,608, 438, 1,550 | 424, 697, 1,022 |
| both on one core | 106, 110, 114 | 104, 109, 115 |

On a full machine it gains nothing: 516 µs an operation in 20 mounts without it, and 519 with it. A spin that never backed off cost 608 against 570 in 30 mounts, and 145 against 111 on one core.

**A burst of small messages takes no more processors.** A mount took four once it had filled one for 40 ms. Now it goes by an average, unless it is moving much data.
At 24,000 through 20 mounts, their time fell from 581 µs to 519, and the servers' rose from 200 to about 222. The effect on large files was not measured by itself.

**Small answers and frames bypass the runtime's bookkeeping of system calls** (`sockets.Direct`, `Device.reply`), which woke its monitor thread.
At 800 a second through four mounts, on four cores of a busy machine, in turn: 625, 678 and 688 µs without, and 548, 568 and 620 with. At 24,000 the gain is 0 to 2%.

All three together, at 24,000 through the default 30 mounts: 567 µs and a write p99 of 3,179 ms without, and 555 µs and 606 ms with. The host was busier in the first.

## What did not help

The trials are in commits 12cc4f91 and 5d5aa67b. They ran at 24,000 unless it says otherwise.

| tried | result |
|---|---|
| `sched_yield` in the spin | Best on an idle machine, at 238 µs. Beside busy loops it took 18,182 µs, since each yield gives a whole slice away. |
| `SCHED_IDLE` while answering, so that the caller would be woken on the reader's core | The caller's own idle core is chosen first, it seems. At 20,000 waking was still 36% of the mount, and the write p99 975 ms. |
| each mount pinned to a core | CPU within 5%, and a write p99 of 395 and 762 ms |
| nice -10 for mounts, or for mounts and servers; -15 for servers | Worse in all six runs, two of them on a busy host. Whoever was left out waited longer. |
| slices of 300 µs for servers, mounts or both; `SCHED_BATCH` for either | no gain beyond the noise |
| 80 mounts at 20,000; 10 mounts | 802 µs and 2.6 reads an operation; only 20,400 answered |
| commits every 25 ms | no change |
| 6 processors for the load | 10,400 answered |

Two things may help, and were not made the default:

- With the callers under `SCHED_BATCH`, their time fell from 320 µs to 270, and the write p99 was 222 and 297 ms. The lab's programs do not run so; that would make the workload easier.
- With 6 processors for each server, their time fell by 5 to 15%, and the write p99 was 313 and 565 ms. The SDK's rates need more processors than that.

`--kernel-names` held 20,000 for 8 s (write p99 195 ms, mounts fixed at one processor), and had 301 ms at 24,000 after the changes. Its walker was not changed.

Not built: a blocking read, and moving the reader to its caller's core. As we understand the scheduler, the caller would then be woken on another, idle one.

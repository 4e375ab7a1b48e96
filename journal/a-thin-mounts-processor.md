# A thin mount's processor time

## The problem

160 mounts that make 5 operations a second each fill much of an 8-core machine. We guessed at hand-offs between goroutines, timers and allocation.
`perf record -g` of 24 such mounts, with `--allow-other`, showed something else: **27% went to the Go runtime's monitor thread, and to waking it.**
That thread sleeps while the process is idle. Any system call that the runtime is told of wakes it, and it then looks around every 20 µs.
[Answers and frames](waking-cores.md) already avoided that. But each request read `CLOCK_BOOTTIME` twice, in the ordinary way. Allocation was 5%, and the requests' timers under 2%.

## Each change by itself

Mounts of each build ran side by side, under one `coppice bench lab --via mount --mounted ...`, on four cores that they shared with the servers and the load.
The rest of the machine was busy, and waking a thread is dear on it, so only the ratios compare with other entries. The figures are ms of processor time a second for each mount, by `schedstat`, in three runs. No answer was wrong.

| each row adds to the last | 5 operations a second, `--allow-other` | 100, `--allow-other` | 5, default flags | idle |
|---|---|---|---|---|
| before (72b5d6ea) | 14.7, 13.6, 14.2 | 142, 127, 125 | 10.6, 11.2, 11.0 | 1.63, 1.37, 1.26 |
| the clock is read without telling the runtime | 13.4, 12.0, 13.1 | 119, 118, 107 | | |
| the device's reader answers the `GETATTR` of a held directory | 12.0, 11.9, 11.7 | 112, 104, 98 | | |
| an idle process looks at its load every 2 s, and not every 0.2 s | 12.0, 11.1, 12.1 | 111, 105, 94 | 8.9, 8.8, 8.7 | 1.07, 0.82, 0.91 |

So a mount that has work takes about a fifth less, and an idle one a third less. The last change gains only while idle; it ends its rest as soon as 256 KiB have passed.

| what else it changed | before | after |
|---|---|---|
| a lone `stat` at depth 12 with `--allow-other`, µs | 1,484, 1,484, 1,255 | 506, 575, 467 |
| **a lookup that needs a server, while 8 programs flood the mount with held paths;** median, ms | 1.2, 1.1, 1.0 | **2.2, 1.9, 1.9** |
| the slowest of those, ms | 10, 11, 11 | 31, 21, 12 |
| writing 256 MiB on a mount that was idle, MiB/s; six runs | 220 to 272, mean 240 | 210 to 272, mean 240 |
| reading that on a fresh mount | 340 to 512, mean 457 | 406 to 581, mean 503 |

The flood costs others more because the reader keeps the one processor while requests come, as it does on a default mount. Only the monitor can take that away, and it may now sleep until the next timer, half a second off.
So the reader wakes it after 256 reads in a row. That is a bound by argument: without it, the slowest lookups above took 16, 14 and 21 ms.

## What did not help, and what is left

- Without the reader's spin, a thin mount took 12.4 against 12.0, and a busy one 109 against 112. It stays.
- The monitor is still 9% of a busy mount. Reads of `/proc/TID/syscall` are two thirds of what wakes it. Those can sleep in the kernel, as can the spool's writes, so the runtime must know of them.
- 46% is in system calls that wake a caller, send a frame or wait for either. Only fewer requests can shorten that.
- The hand-off to the session's sender wakes no thread while there is one processor, so it was left.
- The rate of 24,000 a second on 32 cores was not tried again.

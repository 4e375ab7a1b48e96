# `RWF_APPEND` and `RWF_NOAPPEND` were ignored

**Found by** a review of the mount's [limits](../limits-of-files.md).

**How it showed.** A write with `RWF_APPEND` overwrote another mount's append, and one with `RWF_NOAPPEND` was appended.

**Cause.** Linux puts the descriptor's flags in a write request, and of the call's own only those of syncs.

**Fix.** The caller waits for the answer, so the mount reads its call in `/proc/TID/syscall`, for every write.
To honour any offset that is not the end was not built: the kernel's size can be stale, so a plain append could overwrite bytes.

The first fix looked only until one of a descriptor's writes was no `pwritev2`. That was a guess, and wrong for a log that is begun by a plain write. It saved this much, for `dd` to a mount, in µs for each write:

| | 100 bytes | 4 KiB | 128 KiB |
|---|---|---|---|
| with the guess (12 runs) | 25 to 29 | 25 to 34 | 127 to 165 |
| every write opens the file of /proc (3 runs) | 37 to 42 | 41 to 42 | 143 to 171 |
| that file stays open for 64 threads (9 runs), as chosen | 28 to 37 | 30 to 38 | 118 to 146 |

Nine runs of the first row alternated with those of the last, on 4 cores of a busy machine. Their medians for 100 bytes are 25.4 and 30.7.

**Left.** /proc tells that only to one who may trace the caller, and `io_uring` has no such call. Both are [limits](../../docs/guide/rules.md#when-two-machines-use-one-file).

**Tests.** `mount.TestAWriteThatAsksToAppendFollowsAnotherMountsAppend`, `TestAWriteThatAsksToAppendAfterAPlainOneFollowsAnotherMountsAppend` and `TestAWriteThatAsksNotToAppendLandsAtItsOffset`.

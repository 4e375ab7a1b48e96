# `RWF_APPEND` and `RWF_NOAPPEND` were ignored

**Found by** a review of the mount's [limits](../limits-of-files.md).

**How it showed.** A write with `RWF_APPEND` overwrote another mount's append, and one with `RWF_NOAPPEND` was appended.

**Cause.** Linux puts the descriptor's flags in a write request, and of the call's own only those of syncs.

**Fix.** The caller waits for the answer, so the mount reads its call in `/proc/TID/syscall`. It does so for an append that is not at the end, and for a descriptor's writes at the end until one is no `pwritev2`.
After one `pwritev2` it does so for all, since the kernel's end is stale after a truncation elsewhere (rwf-append-leaves-a-hole-after-copytruncate).
To honour any offset that is not the end was not built: the kernel's size can be stale, so a plain append could overwrite bytes.

**Left.** /proc tells that only to one who may trace the caller, and `io_uring` has no such call.

**Cost.** One read of /proc for each descriptor that grows a file without `O_APPEND`.

**Tests.** `mount.TestAWriteThatAsksToAppendFollowsAnotherMountsAppend` and `TestAWriteThatAsksNotToAppendLandsAtItsOffset`.
`TestAWriteThatAsksToAppendAfterAPlainOneFollowsAnotherMountsAppend` is marked.

# Shared mappings failed before Linux 6.6

**Found by** a run on Debian's 5.10 and 6.1.

**How it showed.** NumPy, `makeblastdb` and SQLite's WAL failed with `ENODEV`.

**Cause.** Those kernels cannot map a handle that bypasses the page cache, and the mount made every handle of a file that was being written do so.

**Fix.** There, handles that can be mapped use the page cache. See [older kernels](../older-kernels.md#mappings).
That brought out a second bug, on all kernels: after a save in doubt was resolved, `stat` kept the file's old size until the next write or save.

**Test.** `cached_test.go`, `TestASaveInDoubtHidesNothingFromALockOrAnOpen`, and `.ci/kernel-checks/mappings`.

# Set-id bits outlasted `copy_file_range` and `fallocate`

**Found by** an independent test of 2802e2b1, from public reports on other file systems.

**How it showed.** A user replaced the bytes of another's set-uid program, and the bits stayed.

**Cause.** The mount counted on a request from Linux to take them off. Under `HANDLE_KILLPRIV_V2` that request is empty.

**Mend.** Both calls take the bits off, unless their caller is root.

**Test.** `mount.TestACopyOrAnAllocationTakesTheSetIDBitsOff`.

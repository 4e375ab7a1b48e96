# A lock's holder took a replaced file for linked

**Found by** an independent test of clients.

**How it showed.** Programs locked a file, checked by `fstat` that it still had a name, and renamed a new one over it. On two mounts half of their updates were lost.

**Cause.** The kernel keeps the attributes from an open for half a second. A grant had it drop them only if the bytes had changed.

**Fix.** Every grant does.

**Cost.** One notification of the kernel for each lock, and no request to a server.

**Test.** `mount.TestALockShowsThatItsFileHasLostItsName`.

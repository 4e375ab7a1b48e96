# A write with `O_SYNC` returned with nothing saved

**How it showed.** On a descriptor that was `O_WRONLY` or `O_APPEND`, a synchronous write was lost if the mount died.

**Cause.** Those handles bypass the page cache, and Linux sends an fsync only after a write through it.

**Fix.** `Write` saves when such a request has `O_DSYNC`, which `O_SYNC` includes.

**Test.** `TestASynchronousWriteIsSavedWhenItReturns`.

**Cost.** A commit for each such write. At first it also [tore an append of 1 MiB](a-synchronous-append-was-torn.md).

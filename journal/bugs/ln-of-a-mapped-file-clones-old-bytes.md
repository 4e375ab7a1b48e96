# `ln` of a mapped file cloned its old bytes

**Found by** an independent test of mounts under faults.

**How it showed.** A file that was filled through a mapping, and published by link and unlink, had its former bytes.

**Cause.** The save before a link had only what the kernel had sent.

**Fix.** `collectPages` has the kernel write dirty pages back before a link, a rename, a lock and an unlock.

**Test.** `TestWhateverHandsAFileToOthersTakesItsMappedPagesAlong`.

**Cost.** That also drops the file's clean pages, which the mapping then reads again.

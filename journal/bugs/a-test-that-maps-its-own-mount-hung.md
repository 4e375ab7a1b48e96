# A test that maps a file of its own mount hung for good

**How it showed.** Once, on a loaded machine, `TestRandomCallsMatchALocalDirectory` never ended, and its process could not even exit. Whatever read that process's
entry in `/proc` hung too: `ps`, and the browser tests of the console.

**Cause.** The test serves its own mount. `munmap` waits for the changed pages to be written, and keeps the address space locked meanwhile.
If Go's heap has to grow just then, that waits for the lock, and nobody takes the pages. `coppice mount` maps none of its files, so only the test was affected.

**Fix.** The test has the pages written by `sync_file_range` first, which holds no such lock, and sends the mount the same writes and no `fsync`. Its calls and comparisons are otherwise as they were.

**Test.** A throwaway loop of mappings beside a growing heap hung at its first try without that, and made about 3,000 mappings with it. It is not kept, since a failure hangs the machine's `ps`.

**Cost.** No test in this package now has `munmap` itself write the pages.

# Another machine's `touch` unmounted a bind on a file

**Found by** an independent test of 2802e2b1, from public reports on other file systems.

**How it showed.** A read-only bind over a file went in silence after another client's `touch` or append, and the file was then overwritten.

**Cause.** A changed file gets a new node, and Linux then detaches what is mounted on the old name.

**Mend.** Before a lookup replaces a file's node, it looks in the tables of mounts. A mount point keeps its node, which moves on. If a reader has old bytes that were rewritten, the lookup gives `ENOMEM` until that has closed, since any other error unmounts too.
To reuse every node that nobody has open would not help a file that is being read, and would take all changed files out of the page cache.

**Cost.** The search reads `/proc`, so it is given at most a fiftieth of the time. A bind that is younger than the last search, typically under a second, can still be missed.

**Test.** `mount.TestAnothersChangeUnmountsNothingFromAFile`.

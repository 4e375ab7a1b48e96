# A writer that never emptied a file counted as a rival

**Found by** the random test of three mounts, with the seed 2017.

**How it showed.** One mount emptied a file and later overwrote what another had appended. They parted, and its `close` gave `EIO`.

**Cause.** The entry did not say who had an output. And a handle that had once had rivals had them for good, which the first mend missed.

**Fix.** A record has the state *in place*. A handle forgets its rivals when it empties the file, since its record then tells.

**Cost.** A state in format 7.

**Test.** A story of `lab/twins`, and `mount.TestStoriesThatHaveBrokenAPromise`.

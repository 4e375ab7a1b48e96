# A rewrite by `ftruncate` was mixed with another

**Found by** an independent test of mounts.

**How it showed.** A job had written half of its output. Another emptied the file with `ftruncate`, wrote its own and closed. The first wrote on, and the whole file had both, with zeros between.

**Cause.** Only `O_TRUNC` counted as a rewrite.

**Fix.** As for [a truncation between two rewrites](rewrite-after-truncate-mixes.md). The first job's mount may have looked at the other's bytes meanwhile, so its handle also remembers, and pins, the version that last had its own.

**Cost.** An open file can pin two versions in place of one.

**Test.** `mount.TestWritersShareAFileUntilOneChangesAnothersBytes`, the stories with "ftruncate" in their names.

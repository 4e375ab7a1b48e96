# Two rewrites were mixed if one wrote its header last

**Found by** an independent review of open files.

**How it showed.** Two jobs opened one new file with `O_TRUNC`. One closed it. The other synced its body, and then wrote its header. The whole file had bytes of both.

**Cause.** A collision was looked for only in a writer's first edits, and only at offset 0.

**Fix.** A rewriter says with each save which ranges are its own, and every edit outside them is checked. See [rivals.md](../rivals.md).

**Cost.** A save of a writer that has rivals carries up to 4,096 ranges.

**Test.** `mount.TestWritersShareAFileUntilOneChangesAnothersBytes`, the stories "the header last" and "two outputs in turns".

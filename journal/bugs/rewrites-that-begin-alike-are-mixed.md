# Two rewrites that began alike were mixed

**Found by** an independent attempt to break [the rules for rivals](../rivals.md), which had caused it.

**How it showed.** Two jobs each saved the same fill bytes, and then wrote their own data over them. The whole file was half of each.

**Cause.** Equal bytes became each writer's own, and nobody looked at a writer's own ranges again.

**Fix.** A rival's save over its own ranges is compared too, if the file has bytes of others: with what the writer left there, in the version of its first or its last save.

**Cost.** Such a save takes a second commit, and reads those ranges twice.

**Test.** `mount.TestWritersShareAFileUntilOneChangesAnothersBytes`, "two outputs that begin alike" and "two outputs that differ in their last header".

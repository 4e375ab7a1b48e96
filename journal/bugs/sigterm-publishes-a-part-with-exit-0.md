# A signal to the job published a part, with exit 0

**Found by** an independent test of tasks.

**How it showed.** A scheduler's signal killed the `gzip` of `>(gzip >out.gz)` while `coppice run` waited for it. The cut-off file was published as whole. That broke P94 and P37.

**Cause.** Orphans were reaped with no look at their status. The supervisor dropped its own signal in the first second, and most signals always.

**Fix.** An orphan that fails or is killed after the command has ended fails the task. A signal ends the wait at once, unless the command has had the same one.

Counting every orphan's death was rejected: `server & ...; kill $!` and `head <(yes)` would fail by chance. So SIGPIPE is excused, and so is what was dead or dying when the command ended,
unless it crashed or its signal came to the supervisor too. The table is in workspace/family.go.

**Test.** `workspace.TestASignalToTheJobPublishesNoPart`, `TestASignalEndsTheWaitForOrphans` and `TestASignalAtAnyStagePublishesAllOrNothing`.

**Cost.** A background `grep` that finds nothing, or a helper that takes its time to exit 143, now fails the task unless the script waits for it.

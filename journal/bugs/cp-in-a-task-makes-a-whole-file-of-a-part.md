# `cp` in a task made a whole file of a part

**How it showed.** A task copied a dead writer's file with plain `cp`, and published the copy as whole.

**Cause.** A part was known only by an attribute, which that drops.

**Fix.** [A task reads an unfinished file only with `--unfinished`](../parts-in-tasks.md).

**Test.** `workspace.TestATaskReadsNoUnfinishedFileUnlessItIsAllowed`.

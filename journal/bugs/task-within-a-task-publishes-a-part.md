# A task within a task published a part

**Found by** an independent test of tasks.

**How it showed.** What an inner task wrote by the mount's absolute path went into the outer task's work. The inner one exited 0. That broke P94.

**Cause.** The outer view is no live mount, so the inner task neither covered nor sealed it.

**Fix.** A task is refused within another of the same tree, which it knows by the table of mounts. Covering the outer view was rejected: the inner task would not see the outer one's changes, and so read stale inputs.

**Test.** `workspace.TestATaskWithinATaskIsRefused`.

**Cost.** Nested tasks that kept to relative paths worked, and are refused too.

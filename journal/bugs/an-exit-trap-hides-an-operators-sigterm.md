# An exit trap hid an operator's SIGTERM

**Found by** an independent test of the fixes to tasks.

**How it showed.** An operator terminated a background writer. The command's `trap 'kill …' EXIT` signalled it too, and its part was published as whole. So it was if a wrapper passed the operator's signal on.

**Cause.** The supervisor heard only the task's own signals, and any of those explained a death. By reading, so did a kill by the OOM killer that a process of the task had set off.

**Fix.** It also hears what reaches the task from outside, and traces a death back through all who have passed a signal on. The kernel's signals are never the task's. [The decision](../stopped-helpers.md) has what lost.

**Test.** [One rule](../stopped-helpers.md) has since replaced this fix. Its tests are `workspace.TestOrphansAreWaitedForAndJudged`, `TestWhatAKilledWriterLeavesNeverPassesForWhole` and `TestAScriptThatStopsDaemons`.

**Cost.** For root, 68 KiB more for each CPU.

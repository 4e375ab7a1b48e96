# A user's task failed after its own `timeout`

**Found by** an independent test of the fixes to tasks.

**How it showed.** `timeout 2 wrapper || fallback` failed the task, if the wrapper's tool took 0.4 s to stop.

**Cause.** [An earlier fix](users-task-misses-a-sigterm-from-outside.md) doubted every writer that one look had seen without its parent.

**Fix.** One that ends within 3 s of a parent with which it had lived is not doubted. Its open files are still unfinished.

**Test.** `workspace.TestAWriterThatStopsSoonAfterItsParentIsNotDoubted`.

**Cost.** In a user's task, another's SIGTERM in those seconds is taken for the task's own.

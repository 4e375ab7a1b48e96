# A job that handled its time limit left a part whole

**Found by** an independent test of 2802e2b1, as a lab would use it.

**How it showed.** A script with `trap 'exit 1' TERM` met its time limit. With `--publish-failed` its half output passed for whole.

**Cause.** Kills were guessed from exit statuses, and 1 is that of a plain failure.

**Fix.** All that a failed task wrote is [unfinished](../failed-tasks.md).

**Test.** `workspace.TestAJobThatHandlesItsTimeLimitLeavesNoWholeFile`.

# A task was published though a read of its inputs had failed

**Found by** an independent check of a record of requests under faults.

**How it showed.** Under `--timeout 2s`, the servers paused for 3 s. The command's glob took the failed listing for an empty one, and a merge of no samples replaced the good one, with exit 0.

**Cause.** The view failed that one system call, and did not tell the task.

**Fix.** The task asks its view whether it has failed any call with `EHOSTDOWN`, `ETIMEDOUT` or `EIO`. If so it exits 7, and keeps its work.

**Test.** `workspace.TestATaskWhoseViewHasFailedACallIsNotPublished`.

**Cost.** The work of a command that has dealt with such an error needs `--publish`.

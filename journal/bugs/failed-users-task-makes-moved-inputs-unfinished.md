# A failed task made inputs unfinished that it had only moved

**Found by** an independent test of the fixes to tasks.

**How it showed.** Under `--publish-failed`, a user's task moved an input and exited 141, by `| head`. The input was published as unfinished.

**Cause.** The [fix for killed writers](publish-failed-makes-a-killed-writers-file-whole.md) counted every copy in the layer as written, and SIGPIPE as a kill.

**Fix.** A copy of an input whose time is from before the task is whole. Exit 141 tells of no kill.

**Test.** `workspace.TestAKillLeavesInputsWholeThatWereOnlyMoved`.

**Cost.** None.

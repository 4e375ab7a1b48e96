# Three small faults of tasks

**Found by** an independent test of tasks.

| how it showed | cause | fix | test |
|---|---|---|---|
| `coppice run .` and `run /mnt/tree/x` were refused. | `run` connects later than other commands, and skipped their step for paths in a mount. | It takes that step. | the scenario `a-task-starts-as-its-shell-would` |
| An ignored SIGINT was not ignored in the command. | The program had caught it before the task asked. | That is noted at the program's start. | the same |
| A rename in a subdirectory that was over its quota failed, and `coppice log` of the old name ended at a hidden one. | Every entry that moved was parked at the top of the task's directory. | One that takes a free name in its own directory is moved there at once. | `workspace.TestARenameNeedsNoRoomUnderAQuota` |

**Cost.** None. Other moves are still parked. An ignored SIGPIPE is still not passed on: Go's runtime replaces that setting before any of our code runs.

# Three small faults of tasks

**Found by** an independent test of tasks.

| how it showed | cause | fix | test |
|---|---|---|---|
| `coppice run .` and `run /mnt/tree/x` were refused. | `run` connects later than other commands, and skipped their step for paths in a mount. | It takes that step. | the scenario `a-task-starts-as-its-shell-would` |
| An ignored SIGINT was not ignored in the command. | The program had caught it before the task asked. | That is noted at the program's start. | the same |
| A rename in a subdirectory that was over its quota failed, and `coppice log` of the old name ended at a hidden one. | Every entry that moved was parked at the top of the task's directory. | One that takes a free name in its own directory is moved there at once. | `workspace.TestARenameNeedsNoRoomUnderAQuota` |

**Cost.** None. Other moves are still parked. An ignored SIGPIPE is still not passed on: Go's runtime replaces that setting before any of our code runs.

The same test saw four more things, which lose nothing and stay as they are. The guide states the first three.
A FIFO is an empty file to all but mounts. Overlayfs gives `EXDEV` for the move of an input with a long path. Work with a local path of over 4,095 bytes is kept and not published, since `/proc` cannot tell whether a killed writer had such a file open.
The holes of a sparse file are read, which takes about a second for each GiB.

# Which files of a task are unfinished

## The problem

A file was whole unless a look at /proc had seen its writer killed. Over a dozen bugs came from that rule, and one test of 2802e2b1 found five more: a pipeline, a trap, 130 jobs, a PID namespace and a bind.
No look can be enough. A writer that exits 1 halfway makes the same calls as one that finishes and then exits 1.

## The options

| option | result |
|---|---|
| Widen the looks, for each new case. | Rejected: it cannot tell those two writers apart, and before Linux 6.15 it hears of no awaited kill at all. |
| All that a failed task wrote is unfinished. | **Chosen.** It was [once refused](stopped-helpers.md) for its price, which was a wrong guess. It deletes the notes of closed files and the guessing from exit statuses. |
| In a task that succeeds, any signal cuts its victim's files. | Rejected: `kill $pid; wait`, SIGPIPE and a Python `Pool` end sound writers so. |
| There, only SIGKILL does. | **Chosen.** |
| And with it all that has changed since the victim's last look. | Only if it has gone from one file to another, or hides its files. Otherwise `client >out; kill -9 $server; wait` would leave `out` unfinished. |

The price is that `cat`, `get -r` and S3 refuse a failed task's logs, and that its good files need `coppice finish`.

## A rerun

A failed task now leaves an unfinished log, so `>>log` in its rerun must work. Overlayfs copies the file first, by an open that looks just like a reader's. The view tells them apart by the caller's `O_WRONLY`, in /proc/TID/syscall.
After the copy it hears of no read, so `echo >>part; cp part whole` would have passed. The supervisor therefore watches the file with inotify, and a read still fails the task.

`sort -o` opens its output in that way too, and then empties it by `ftruncate`. Nothing tells of that, so its file stays unfinished, with a warning.

## What is left

In a task that succeeds, a kill is missed if no look saw the file open, and before Linux 6.15 unless the OOM killer sent it or a look found the zombie.
`producer | gzip >out` without `pipefail` has no mend: the command has said that all is well.

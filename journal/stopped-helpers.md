# Helpers that a task's command stops

## The problem

A command may stop a helper and not wait for it. Linux does not tell a parent who has sent a signal, so the supervisor saw the same as when an operator kills a worker.
Each guess therefore either failed a sound task, or published a part as whole.

## What was tried

| option | result |
|---|---|
| Excuse the SIGKILL of a process that has only a log open. | Built, and removed. A worker with `2>err` that appends its results by open, write and close looks the same, and its part passed for whole. |
| Trace a helper after the command's end, and leave its streams whole if no SIGTERM comes. | Built, and removed. The signal may go to a child or to a second thread. The tracing stayed in b2cf8374, but only to fail a task. |
| Count a process that ignores SIGTERM as a helper, since `timeout` does so while it passes the signal on. | Built, and removed, since it excused more kills from outside. It now counts only if its child is a helper or dying. |
| Learn the sender from a seccomp filter on `kill`, with `SECCOMP_RET_USER_NOTIF`. It needs no root. | Built as a prototype. Of 1,000 calls by dash's `kill $a $b ...`, 116 failed with `EINTR`, and none without the filter: the SIGCHLD of one helper interrupts the call for the next. `seccomp_do_user_notification` sleeps interruptibly until the listener has the call, under `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` too. A helper that is never stopped hangs the task. |
| Trace all processes from the start. | Rejected by argument: a process has one tracer, so no debugger would work in a task. |
| Ask the victim, its tracer, its pidfd or the process connector. | Impossible for SIGKILL: `__send_signal_locked` in kernel/signal.c allocates no `siginfo` for it, so its sender is stored nowhere. |
| Listen to the tracepoint `signal_generate`, through perf events that the command inherits. | Built, shipped in b2cf8374, and removed: see below. It fires in the sender, before the victim can end. It stops no process, and gdb and strace work beside it. |

## The choice: every orphan must exit 0

**A task is published only if its command, and each process that it leaves behind, exits 0 or by SIGPIPE.** Neither the sender nor the time of a signal matters, so root's tasks and users' go by one rule.
The design below it needed two tables in the manual, 11 rows in all, and still left one silent part and one false alarm. Both are gone: the first fails the task, and the second is the rule.
The tracepoint, `ptrace`, and the limits of 0.3 s and 3 s went with them.

The price is that `kill $pid` without `wait` fails a task, and so does a helper that exits with 1, such as a `grep` that finds nothing. The work is kept, and the message names the process and the remedy.

`--stops-daemons` serves scripts that cannot wait. It has to know what a dead process had open, which only an earlier look at /proc can tell.

| which files it leaves unfinished | result |
|---|---|
| All of them. | Sound, and useless. |
| Those that the last look found open. | A script that starts a daemon, waits for its first bytes and stops it is done within one look, so its part passes for whole. |
| Those, and all that were written since that look. | **Chosen,** since it is sound. But `client >out; kill $pid` is how most such scripts end, and `out` is then unfinished too. A warning names it. |
| Those, and all that were written since that look if the daemon has itself written since. | Built, and removed. Linux counts the pages that a process dirties, in /proc/PID/io and in what `wait` returns. But an append to a page that is dirty already counts nothing, and nor does an open. Both parts passed for whole in a real task. |
| Likewise, by its count of calls to `write`. | Rejected by argument: a server that answers its client makes such calls, so it would spare `out` only beside an idle daemon. |

A look that Linux refuses, as it does a user's at a process that is not dumpable, counts as none.

The first plan was to delete all looks at /proc, and to publish every file of a failed task as unfinished. That would have made the log of `--publish-failed` unreadable by `cat`,
and every file of a long job that met its time limit. The looks stay for those two. They never decide whether a task is published.

## The former choice: ask the tracepoint

The rest of this entry describes b2cf8374.

**A background process that a signal ends fails the task, unless the task has sent that signal.** With the tracepoint that takes no guess, but for one:
a process that goes just as its parent does is excused, since `PR_SET_PDEATHSIG` is sent when the parent's events are gone. Its files are unfinished.

That the task has sent a signal does not show that nobody else has. So a second listener hears the same tracepoint for the whole machine, and keeps what reaches the task from outside.
A death is traced back through all who have signalled the victim, or one who did. It is the task's own if that leads to a signal from before the command's end, and to none from outside.

| option | result |
|---|---|
| Count only a signal that had an effect, by the event's field `result`. | Not enough: a writer with a handler takes both signals. |
| Hear `signal_deliver` in the victims, and compare the counts. | Rejected by argument: it doubles the cost for each process, and a program that raises its signal again takes it twice. |
| Excuse the task's signals whenever they are sent. | Rejected by argument: a watchdog that outlives the command would have its worker's part published. |

It costs about 0.1 s for each task, since Linux waits for a grace period when the events are closed. It also costs 0.5 ms for each process on a machine of 32 CPUs, since an inherited event can be mapped only for one CPU.
On a busy machine an empty task took 192 ms instead of 96, and 2,000 runs of `/bin/true` took 2.9 to 3.0 s instead of 1.9.

## Tasks of users

`perf_trace_event_perm` in kernel/trace/trace_event_perf.c gives that tracepoint's fields only to root, and they have the machine's process ids, which a container cannot translate.
Nor can a user learn who has written a file: fanotify gives an unprivileged listener 0 for every other process's id.
So for those tasks a stopped helper and a killed worker still cannot be told apart, and doubt goes against the task wherever a file is known:

- SIGKILL fails the task if the victim has written to any disk, which `wait4` tells exactly.
- So does any other signal, if the victim was detached from the start and the command runs on for 0.3 s. That refuses a script that stops such a server by its pid file, and then does more. Its work is kept.
- Otherwise what the victim had opened is unfinished. To fail the task would refuse every `trap 'kill $(cat pid)' EXIT`, and every `terminate()` in Python that no `wait()` follows.

Two marked scenarios show what is left. In `users-task-doubts-a-helper-that-it-stopped` the alarm is false; it keeps the work, and `wait` avoids it.
In `users-task-misses-a-sigterm-just-before-its-end` the victim has no file of its own open when it dies, so nothing says which one is a part.

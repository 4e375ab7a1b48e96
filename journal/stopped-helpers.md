# Helpers that a task's command stops

## The problem

A command may stop a helper and not wait for it. Linux does not tell a parent who has sent a signal, so the supervisor sees the same as when an operator kills a worker.
It therefore fails a task that has sent SIGKILL to a helper with a log, and publishes the streams of one that handles SIGTERM as unfinished. Both are false alarms in plain use.

## What was tried

| option | result |
|---|---|
| Excuse the SIGKILL of a process that has only a log open. | Built, and removed. A worker with `2>err` that appends its results by open, write and close looks the same, and its part passed for whole. |
| Trace a helper after the command's end, and leave its streams whole if no SIGTERM comes. | Built, and removed. The signal may go to a child or to a second thread. The tracing stays, but only to fail a task. |
| Count a process that ignores SIGTERM as a helper, since `timeout` does so while it passes the signal on. | Built, and removed, since it excused more kills from outside. It now counts only if its child is a helper or dying. |
| Learn the sender from a seccomp filter on `kill`. | Rejected by argument: the call could then fail with `EINTR`, and would fail for good in a daemon that outlives the task. |
| Trace all processes from the start. | Rejected by argument: no debugger would work in a task. |

## The choice

A false alarm keeps the work, and `wait` avoids it. A wrong guess publishes a part as whole. So the false alarms stay.

## What still goes unseen

A part is published as whole in two cases, each of which has a marked scenario.

- `a-writer-that-is-killed-at-once-passes-for-whole`: no look has seen the writer, and nothing says what a dead process had open.
- `an-orphans-sigterm-from-outside-goes-unseen`: while the command runs, a SIGTERM is taken for its own, since that is how scripts stop their helpers.

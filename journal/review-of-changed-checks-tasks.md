# Changed checks of tasks and groups

An independent review of what has changed since 2802e2b1.

| check | change | verdict |
|---|---|---|
| `workspace`: orphans, killed writers, failed and killed tasks | All that a failed task wrote must be unfinished, and so must what `kill -9` found open. | Stricter. Moved inputs, `SIGTERM`, `SIGPIPE` and a `Pool` must still give whole files. |
| `workspace`: a file that loses its directory | The task always fails. | Stricter. The kept bytes are still compared, but that work is no longer published in the test. |
| `workspace`: `>>part` | It passes, and the file stays unfinished. | As [decided](failed-tasks.md). A read of the file must still fail the task. |
| `workspace`: `--force` | The kept work is given the state `ready`. | As strict. The random tests still force failed work, and compare all its bytes. |
| `workspace`: hung and unreadable mounts | A touch of the seal fails the task. | Stricter. |
| `workspace`, `s3api`, `namespace`: groups | A restricted copy keeps its group. | As [decided](groups-of-copies.md). |
| `promises`: `--publish` | It asserts the marks, finishes the files, and compares as before. | Stricter. |
| `private-stays-private` | It has setgid scenes and a fourth user, and one excuse fewer. | Stricter. |
| `an-edit-that-is-synced-back-keeps-its-owners` | A top from `mktemp` changes nothing, and one that was shut on purpose must warn. | Stricter. |
| Two scenarios of tasks | One waits on another file's time, and one reads with `--unfinished`. | As strict. |
| `sync-opens-files-of-the-callers-own-group-to-the-project` | New. | **It passed without its mend.** Under `pipefail`, one unreadable file hid all that `grep` had found. It now goes by the output, and names five files without the mend. |

The cases of groups in `namespace`, `s3api`, `sync.txt` and the other two scenarios were each seen to fail without their mends.

## The test of 200 kills

It is slow, and does not hang. Runs of 200 and 400 kills passed on four busy cores, in 115 and 154 s. In the second, the typical task took 1 s and the slowest 3.7 s.
The rest is the test's own `ReadFile`, which waits 2.1 s for each unfinished file.

## Tests side by side

Only `workspace` runs tasks under `go test ./...`. It has a private namespace without the others' mounts, so no later one appears there.
A new mount waits only for tasks of its own tree, for at most 5 s, and never fails by that. Its search of `/proc` was not held up by a process whose `exec` waited for a stopped mount.

## What was attacked

On real processes, these held: 21 tasks that stop helpers, swap or link inputs, only open them for writing, or use git, SQLite and process pools; and killed and failed work that 2802e2b1 had kept.
[A task failed on a late mount](bugs/a-task-failed-on-a-late-mount-that-was-ready.md), which is mended.

`posix.link` still has the path of a link's source. A mount needs it to ask whether the source exists, since a server finds an entry only from a path that it once had.
Without it, a file that was published by `link` and `unlink` could never be written. To hide it in `stat` alone would leave it in the API.

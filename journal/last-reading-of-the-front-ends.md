# A second reading of the front ends

The mount, `coppice run`, `sync` and the Python package are new since 0fba283, and each had been read once. A model that had written none of them read them again,
listed its suspicions, and ran those that it could against `coppice dev` on the hostile store, as root on Linux 7.3, with everything on three cores of a busy machine.

It read `frontend/mount`, `workspace`, `mirror` and `bridge`, `sdk/lease`, `sdk/write`, `client/find.go`, `client/log.go` and `python/`, and most of `sdk/read`, `sdk/transfer`, `sdk/conn` and `fusedev`.
It did not read `kernelnames`, the disk cache, the mount's `statfs` and metrics, or S3. No mount was made by an unprivileged user, since only root could open that machine's `/dev/fuse`.

## Found and mended

| what | how bad |
|---|---|
| [A task made a dead writer's part pass for a whole file](bugs/a-task-finished-a-part.md) | a wrong answer, with exit 0 |
| [A task that began just after a close had a false conflict](bugs/a-task-began-before-a-finish.md) | a refusal |
| [After a take-over, old readers and listings gave `ESTALE`](bugs/a-take-over-lost-old-readers.md) | a long job fails |
| [Created files were never pruned](bugs/created-files-were-never-pruned.md) | 3 KiB for each, until the kernel runs short |
| [Python passed over three failures](bugs/python-passed-over-failures.md) | a file missing from a transaction, or from a walk |
| [An open file's failed save was not sent again](bugs/an-open-file-was-not-sent-again.md) | late data; the outside check found this one |
| An idle working directory was lost once its move had left the history. The guide said so, and P49 did not. | a long job cannot write its results |
| `find --name '[[:digit:]]*'` matched nothing, and `'*[_-]*'` was refused. | a wrong answer |
| `get -r` and `sync --get` copied a running task's stage, and `sync --delete` would have removed it. | a part of unpublished work |
| One FIFO or socket kept `sync` from ever copying the files after it. | a refusal |
| A mount whose `--root` had moved could not be taken over by either path. | a refusal |
| A file that Python made by appending had no owner. | its user cannot write it on a shared mount |
| A task's times after 2262 wrapped round. | a wrong time |

Three faults of the take-over were of one kind: a large file, a small file and a listing were each read again from a version that nothing kept. The snapshot had been made by asking
what the servers cannot tell. The question should be what they will still be able to tell: so a reader's state is now passed on either as its bytes, or as the very version that is pinned.

Nearly all the rest lie where two features meet that were built apart, such as tasks and unfinished files, or pruning and creates. Each feature's own tests were sound.

## Found and left

- **A false conflict just after a short append.** The appender's resting record leaves the entry one commit after its close, and that counts as a change. With the store stopped for 0.7 s, `rm -r` and a task were both refused;
  without that, none of 12 deletes was. Waiting for that commit in `close` would double the cost of every `echo >>`. Not counting it as a change would break the rule by which recalls find what a write has touched.
  Asking would need directories to count resting writers, which is a new format. It is in the known issues.
- **A task that replaces its directory needs room for the clone,** so with 3 MB under a quota of 5 MB, 12,000 new names exit 12. The work is kept, and the guide now says so.
- **A listing of a huge directory takes about 10 MB while it is open and partly read.** 229 of them, of 149,000 entries, took 2.2 GiB. Nothing bounds their number.

## False alarms

| suspicion | what was run | result |
|---|---|---|
| A finish changes the ctime, so `tar` says that the file changed. | `tar` and `stat` straight after a close | It does not. |
| Modes and times that go with a save are lost. | `cp -a`, `tar -x`, then `rsync -ani` from a second mount; git, vim, gcc and SQLite's WAL; an unprivileged user under `--allow-other` | All agreed. |
| A quiet subtree is stale, or a lingering lock lets two in, across a take-over. | 26 processes on two mounts: counters under `flock` and `fcntl`, SQLite, a shared log, mappings, nameless files, and directories changed after 14 s of quiet. 40 take-overs in 100 s; then 26 in 150 s under the race detector, with servers and the store paused for up to 6 s. | No error, no race, and every count exact. |
| Large files go wrong at the real sizes of chunks and spans, which most tests shrink. | Six files at once, 250 MiB of random writes, appends, truncations, mappings and shared ranges each, four of them unlinked, with a take-over every 6 s | All equal to a model. |
| glibc's stand-in for `fallocate`, a byte in each block, is too much for a save. | 200 MiB | 1.9 s, and right. |
| Publishing by a clone drops quotas, expiry or owners. | 12,000 new names | All were kept. |
| The clone of a directory with a running task keeps a stage for ever. | `cp`, then `gc` | It was collected. |

## The two gaps of `coppice run`

Neither showed again, and nothing was changed for speed. The [first figures](workspaces.md) were taken on a machine whose load was over 1,000 at times; here it was 60 to 85. That is a likely cause, and not a proven one.

- 149,000 new names in a directory that existed, from a spool on ext4, took 12.3 s to publish, and not 142 s: 1.4 s to read the layer, 2.7 s to stage, 4.0 s to fill the clone and 2.2 s to remove the local files.
  The guess that removal is slow once the files have been written back was wrong: after a wait of 40 s it took 2.2 s again, and publishing 11.4 s.
- `.ci/tasks conda` met its bound in six runs of six, on two new clusters: 4.05, 4.44, 4.47, 4.04, 4.37 and 4.08 s locally, and 7.31, 7.49, 7.61, 7.46, 7.62 and 7.69 s as a task.

## What could be deleted

Very little. `deadcode ./cmd/...` names no function in these packages. A create goes from `Create` through `change`, `Files.Create` and `Handle.send` to `Conn.Do`, and a large save takes the same way from `send` on, after its uploads.
Four copies of one request became `askServer`. Three things are still there twice, each for its speed: the finish in groups beside the single one, the lookup in the device's reader beside the ordinary one,
and a task's uploader, which knows chunks by their hash, beside the handle's. The aim of a mount and an SDK that are a third smaller is missed.

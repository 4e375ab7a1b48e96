# Workspaces: `coppice run`

## The problem

On a mount each call that changes a name waits for a commit, and Linux has the calls in one directory take turns. On the hostile store, with the mount of 0fba283,
unpacking 1,000 files took 121 s, a venv 219 s and 100 SQLite transactions 65 s. A conda environment was half made after 13 minutes. No tuning gets a call below one PUT,
so the acknowledgement has to move: to the exit of a command. That also gives a pipeline outputs that appear whole or not at all.

A prototype of 231 lines, overlayfs over a pinned mount, took 0.5–0.7 s, 5.2–6.3 s and 0.5–0.6 s for those three, against 0.05, 3.4–5.3 and 0.4–0.6 s on the local disk.
It failed if the directory had moved, copied a moved input, left its stage behind after a crash, and could not tell whether a write in doubt had landed.

## Decisions

| question | chosen | rejected, and why |
|---|---|---|
| How are conflicts found? | The client compares ids and change versions with the newest version, and guards its write with that. | Guards with the task's own version. They fail once the directory has moved, name only one path, and make two tasks that both run `mkdir -p out` conflict. |
| How does `rm -r` see a task? | As a named writer of the directory, through a small operation of its own, `Task`. | A `Save` on a directory: nearly every rule of a save is about bytes. A marker file: it would be in every listing. |
| Did a write in doubt land? | The same write marks the task as published, in that record. `ABANDON` either learns that or fences the write. | The reply cache, which forgets, and knows only the first client. Comparing trees, which is a guess once others have written. |
| Where do outputs wait? | Nowhere, if one write of 4 MiB holds them. Otherwise in a hidden directory within the task's, which the collector removes if the task dies. | A stage at the top of the tree, where a token may have no rights. The trash, which expires by itself but cannot add several writes to one directory. |
| And over 10,000 operations? | They go to a clone, which replaces the directory. Ids change, and it is refused beside other writers. | Larger writes: the bound is what keeps one client from holding up the committer. |
| What of processes that outlive the command? | Its process group is waited for, and then a remount as read-only proves that no file is open for writing. | Killing them, which would publish half of `>(gzip >out)` with exit 0. Waiting for all, which any daemon would make endless. |
| Which mount has the paths? | Each is asked, by an extended attribute, for its tree and its root. [One may be hung.](bugs/a-hung-mount-held-every-task.md) | The table of mounts, which knows neither. |
| Are the command's syncs obeyed? | No (`volatile`). Work is synced when it is kept, and the record knows if the machine stopped before that. | Obeying them: an unmount of overlayfs then syncs the whole local file system. |

Only the prototype and the chosen design were built. The other options were rejected by argument.

## Figures

These are seconds on the hostile store, as root, with publishing. Local and task took turns. The cluster shared their four cores, and the machine was busy.

| | local disk | as a task |
|---|---|---|
| untar 1,000 files | 0.05, 0.05, 0.07 | 0.46, 0.55, 0.62 |
| `rm -rf` of them | 0.03, 0.04, 0.04 | 0.62, 0.79, 0.70 |
| git clone | 0.27, 0.28, 0.30 | 0.97, 0.74, 0.93 |
| venv | 3.65, 3.09, 3.80 | 5.10, 4.20, 4.50 |
| make, 60 files | 0.54, 0.38, 0.40 | 0.63, 0.62, 0.69 |
| 100 SQLite transactions | 0.16, 0.25, 0.15 | 0.25, 0.27, 0.24 |
| Snakemake, 200 jobs | 1.78, 1.97, 1.84 | 2.49, 2.10, 2.04 |

Each is within the aim of twice the local time plus 1 s. The rest was run once:

- 400 tasks of three files each, 24 at a time, in one directory that was moved 14 times. The committer was killed, and so were 67 tasks.
  Nine of those were publishing: `--publish` published five, and said of four that they had landed. Every task in the tree had all its files from one version, and all 333 that exited 0 were there.
- 200,000 files in a new directory, with the spool on tmpfs: 12.3 s for the command, and 10.4 s more. One version has all of them, and the one before none.
- 148,688 files in a directory that existed took 67 s to publish by way of a clone, whose writes go one at a time.
- A task that does nothing takes 0.41 s from start to end in a directory of 200,000 files.

## At scale, and with faults

These are from `.ci/tasks`, on the hostile store, as root. Tasks, three servers and the store shared 3 cores of a very busy machine.

| trial | result |
|---|---|
| A start in one directory of a million files | 0.21–0.28 s in five runs, and 0.27–0.36 s with publishing. The aim was 1 s. |
| A conda environment with Python and numpy: 9,940 entries, 306 MB, packages cached | Locally 4.5, 4.5, 4.4, and 4.5, 4.6, 5.4 s. As a task 13.1, 10.0, 8.6, and 18.2, 9.1, 10.7 s, of which 2.8–7.3 s was publishing. It imports numpy from the mount afterwards. |
| 200,000 files in a new directory, with the spool on ext4 | 19.1 s for the command, and 13.7 s more; on 32 busy cores, 19.2 and 12.8 s. One version has them all, and the one before none. |
| The store is paused for 45 s as four commands end | The two without `--timeout` exit 0 after it. The two with it exit 7 and 8 during it, and `--publish` then leaves each output whole. |
| 200 tasks, 40 at once; 11 moves, two committers, the store and 36 tasks killed | Each is whole in one version or absent, as its exit code, `--publish` or `--drop` said. Ten of the killed had landed. |

**The conda environment met the aim of twice local plus 1 s in only three runs of six.** The first on each cluster was the slowest, and why is not known.
Locally micromamba makes hard links to its cache, where a task must copy every file and then upload it.

**4,000 tasks under faults have still not been shown;** [without faults they have](four-thousand-mounts.md#4000-tasks). A try with 100 at once failed after about 480, while the machine's load was over 1,000: starts passed their 30 s,
and so did a request about kept work. A try with 12 at once was stopped for want of time. At 843 published tasks and 75 moves, under the same faults,
each had all its files from one version, and none had failed unless it was killed.

They found these faults:

- A token without the right to delete could make a stage, but neither publish it nor remove it. Its task was then abandoned, so the collector left the stage too. It is now refused first.
- A token that could write but not read started its command, which could make no file. It now exits 9 at the start.
- A token for exactly the task's directory cannot publish by way of a clone, since it may not replace that directory. This stays, and the error says what to do.
- A start that timed out could exit 8, "it may have happened", or blame the spool. It exits 7.

A new name in a directory that existed still costs one FUSE lookup, though no longer a request to a server. The device's reader now answers it, with no other goroutine.
By itself that took the command for 40,000 names from 7.4 and 6.3 s to 3.9 and 3.7 s, in turns, with the spool on tmpfs. Before it, 149,000 names took 48 s, and 15 s more to publish.
**With the spool on ext4 that is still slow:** 34 s for the command, against 8.8 s locally, and 142 s more. The cause was not measured; removing the local files is a suspect.

## A first use

A model that had read only the README, the pages that it links to and `--help` ran a pipeline with a failure and a conflict. It also published, named, removed and
restored a run from Python, with no stumble but that the README's text did not mention Python. With tasks it met three:
the guide did not say that the directory must exist, `--publish` refused the name of work without its path, and `coppice log` shows each task's start and end
as bare updates of the directory. The first two are mended, and the guide tells of the third.

## A large task and an idle descriptor

Publishing by way of a clone gave every file a new id. Named writers stop that, but a mount does not name a program that has opened a file for reading and writing
and has yet to write. Its later bytes go to the trash, and its `close` fails. These ways were worked through, and [the first was built](bugs/large-task-takes-a-file-that-is-open.md):

- The clone takes the directory's id, from which the ids of untouched entries would follow. But the committer cannot tell that clone from one of an older version,
  so a client could give two entries one id. It would have to store where a clone came from.
- The last write moves the untouched entries out and back. That fits only some thousands of them, cannot be done in `/`, needs force to replace a directory that the same write has changed,
  and leaves only a part of the former directory in the trash.
- Mounts are asked for their open files first. A question now goes only to a mount that has a claim there, and its answer says nothing. This seemed the best way, but could only refuse the task, and would miss an open just after the question.

What such a task removes is still in the trash under the draft's path, so `trash restore` of its own path is refused. Nothing was built for that.
To put the removals off until the last write would fit only some thousands, and would leave no room under a quota meanwhile. An item would need a path of its own, apart from that of its change.

## Wrong guesses

- A killed task left its command running, in one of the first three tries. The signal for a parent's death belongs to a thread, and a Go program may exec from any.
  The launcher now sets it again on the thread that execs.
- Not every step is local. The command that made those 148,688 files was stopped after 100 s, eleven times slower for each file than the one on tmpfs. In a directory that existed, overlayfs
  looks each new name up in the pinned mount, which asks a server. How much of the time that takes was not measured. A pinned mount could answer from one listing of a small directory.

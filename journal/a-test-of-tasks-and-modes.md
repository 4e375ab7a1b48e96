# An independent test of tasks and modes

Real tasks and syncs ran on `coppice dev`, with this code and with b2cf8374. A user's task was one without `CAP_SYS_ADMIN`; syncs ran as a user with three groups.

## What broke

| what was done | what came of it | mend |
|---|---|---|
| In a user's task, `cp -rp`, `tar xp` or `rsync -a` of a lab's directory of mode 2775 | Its files of mode 640 were open to the user's primary group. b2cf8374 gave 600. | The copy's own setgid bit had counted as a choice of group. Only a bit from before the task does. |
| There, `cp -p` of a lab's file over one of mode 600 in another group | That had 640. b2cf8374 gave 600, and its check had gone with the tracing of sources. | The group of a rewritten file gains no right that others lack, unless it is named. A plain `chmod` still arrives. |
| Under the umask 077, a fetch of a private directory with files of mode 644, and a sync to a public one | The files were public. b2cf8374 gave 600. | The umask still keeps the top in the tree from being shut, but new entries are shut in its place. |
| Under `--stops-daemons`, an open or a short append just before the kill | The part passed for whole. | All that has changed since the last look is unfinished: see [stopped-helpers.md](stopped-helpers.md). |
| `touch` of a dead writer's empty file in a task | It was whole, as in b2cf8374. | Overlayfs leaves the same after `: >file`, so both stay unfinished, with a warning. |
| `mv` under the name `rm`, of a directory with an open log | The end of the log was lost. | No name counts, so `cp -a d e; rm -r d` fails too if the log is written on. |
| An upload from Python of a file with an ACL | Nothing was said. | The bridge's answer carries a warning. |

Without the names, the bound on the time that listings wait had to go, or it would lose moves again.
Three runs of `find` over 1,000 input directories, each written in, took 14.5 and 15.9 s instead of 7.4 and 8.9, on a machine with 600 processes and a load of 45. Other directories, and root's tasks, pay nothing.

## What held

- For root and for a user: process substitution, `make -j`, a daemon that writes late, a helper that is waited for, an orphan that fails, and `--publish-failed` after a kill.
- TERM, KILL and HUP from outside to an orphan that appends: the task fails, or under `--stops-daemons` only that file is unfinished.
- Work that b2cf8374 kept after a failure or a kill: parts stay unfinished, and no group gains a right. A user's new files follow the new rule, so 640 becomes 600.
- Round trips under the umasks 002, 022, 027 and 077, with `sed -i` and vim: no mode, owner or group of an existing entry changed.

## What stays

- A sync back from a bare `mktemp -d` shuts the caller's own top. `mkdir -m 700` makes the same calls. To open such a top at the fetch, as `rsync -a` does, would show a directory that was made private on purpose.
- `head <(python ...)` fails a task, since Python meets a broken pipe with the exit code 1.
- `cp -p` of another group's file over one that its own group may read already shows it to that group, as plain `cp` does anywhere.

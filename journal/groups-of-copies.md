# The group of a copy

## The problem

A setgid directory replaces a new entry's group, and keeps its mode. For a copy, that gives one group's rights to another. Each route had its own exception,
and a test of 2802e2b1 opened a clinicians' file to the whole project by four of them.

## The rule

**If an entry's mode makes its group decide who may read or enter, its copy keeps that group, or else the group's rights go.** That is `localmode.Restricts`.
The committer applies it to clones, restores and S3's copies, and to a put that says that its group was chosen. `get` applies it on the local disk.

| option | result |
|---|---|
| Keep only a group that differs from that of the source's directory. | Tried, as S3 did. A subdirectory of a restricted run has only inherited its group, and was opened. |
| From a local disk, keep every restricted group. | Tried. A new file under `umask 007` has its maker's primary group, and no longer reached the project. |
| Keep all but the caller's primary group, unless a fetch has brought that, or root copies a whole directory. | **Chosen.** A fetch leaves `user.coppice.group` on such entries, and carries the setgid bit for disks that have no attributes. |
| Name the group in the entry's attributes. | Rejected by argument: a put over a file would then change that one's group. Hence `Defaults.chosen_group`. |

## In a user's task

There `cp -p secret new` makes the calls of a program that reads the secret and writes a report. So no answer is exact.

| which new files lose their group's rights | result |
|---|---|
| All, once the task has read another group's restricted file. | Rejected by argument: a pipeline that reads a core facility's data would make only private results. |
| All that have the mode of such a file. | Likewise, since under `umask 007` every file has 660. |
| Those with the time of such a file, or the mode of one that has lost its name. | **Chosen.** It covers `cp -p`, `rsync -a`, `tar`, `gzip` and editors. A copy that is then edited under a new name was missed, and so is one from outside the tree. |
| Also those with such a file's time as their time of access. | **Added later.** `cp -p` copies that too, and neither a write nor a read through the overlay changes it. A copy by `rsync` or `tar` that is then edited, and one that `sed -i` rewrites, are still missed. |
| Also those with any time from before the task, for sources outside the tree. | Rejected by argument: under `umask 007`, all that `tar`, `unzip` and `wget` bring would be private. |

A file that takes another's name and mode keeps that one's group, unless the task has read a third group's file of that mode. That answers the objection in [no-origins.md](no-origins.md) to keeping it.

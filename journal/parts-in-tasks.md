# A task and unfinished files

## The problem

A task knew the copy of an unfinished file by an attribute, which `cp -a` and overlayfs take along and plain `cp` does not. So `cp part copy` published a dead writer's part as whole, with exit 0.
So did `sort`, `samtools` and every other reader. A copy by `read` and `write` makes the same calls as a rerun, so nothing can follow the bytes.

## Options

| option | result |
|---|---|
| Mark every output of a task that has read a part. | Rejected. The task would exit 0 after hours, with nothing that can be used. |
| Fail `read`. | A file of no bytes is never read, so its copy would pass for whole. |
| Fail `open`, unless `--unfinished` is given. | **Chosen.** `cat`, `get` and `cp` of the command line have that flag already. |

A refusal also fails the task, since `cat part | sort >out` exits 0.

Two opens must still succeed. Before a rewrite by `O_TRUNC`, overlayfs opens the file to ask for its flags. The first guess was that this open has no flags at all, but on Linux 7.3 it has `O_LARGEFILE`, as a reader's does.
What sets it apart is that every open of overlayfs for the bytes has `O_NOATIME`.
And the task's version may fall between an input's last close and its finish. So before it refuses, the view asks whether the file has since been finished with the same bytes.

## What went

Overlayfs does not record whether it has copied a file's bytes, or has truncated it. The view used to tell by keeping track of the opens that no FLUSH followed.
Without the flag no bytes can be copied, so a copy is a rewrite. With it, every copy counts as a part. The price is that a task with `--unfinished` must remove such a file in order to make it whole.

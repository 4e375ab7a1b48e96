# One content has one open file on a mount

## The problem

A file that another client has emptied is a new content. A mount that still writes the old one needs a second `openFile` for a new open. But locks and appends follow the name, and a writer follows a restore,
so the first could come to the second's content. [An append was lost that way](bugs/one-mount-had-two-copies-of-an-open-file.md).

## Options

| option | verdict |
|---|---|
| A writing open takes the older file along, unless it has output. | Tried first. A displaced job that had yet to write then failed at its write, and an idle descriptor that had read the old content would write into the new one. Kept only for appenders, whose next save would go there anyway. |
| A file that has stayed behind stays for good, and its lock gives `ESTALE`. | Not built. Waiters of `exec 9>lock; flock 9` share the file of a holder that has written its pid, so their `flock` would fail. It does nothing for a restore. |
| **When two files show one content, save one, move its nodes and handles to the other, and finish it.** | Chosen. One function serves locks, appends and restores. A request finds its file by its node, and looks again once it has the mutex. |

The file that goes on is named in the entry before the other is finished, so no part passes for whole in between.
A file with clones cannot end early, since they are finished with it. If both have clones, the two stay apart.

Nodes cannot be joined, since Linux has the pages. So a lookup prefers the node that has a writer, and two nodes are left only across another client's change.

## Cost

A save and a lookup each take the table's mutex once more. Joining costs up to three commits, and happens only after another client's emptying or a restore.

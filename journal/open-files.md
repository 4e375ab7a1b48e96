# Files that are open for writing

## The problem

A program wrote 5 MB to an open file on a mount. Elsewhere the file did not exist, so `coppice rm -r` took its directory without asking.
The program exited 0, and the trash held an empty directory. [The manual](../docs/guide/rules.md#a-file-is-unfinished-until-its-last-close) says what happens now.

The next two sections tell of the first design, which [last-close.md](last-close.md) has replaced in part.

## When to announce

Marking at `open` would cost every small file two more commits. So a timer marks a file after 0.7 s, and one that is closed sooner pays nothing.
The mark's commit holds only an empty file, so it does not wait for an upload, and no version shows a marked file's first bytes as whole.
The last close saves and then finishes, in two commits. One would do, but would tie the Writer's retries of appends to the claim lease. Both were only argued.

## Which close is the last

| option | verdict |
|---|---|
| Finish at the release. | It is exact, but `close` returns first, so the next step of a pipeline could be refused the file. Only argued. |
| Finish at every flush, and mark again later. | Each command in `for …; done > out` would show the file as whole. Only argued. |
| Search all of `/proc`. | Its cost grows with the machine. Only argued. |
| Search the few processes that probably have the file; if in doubt finish, and mark again. | Chosen. |

A wrong guess: that `/proc/PID/task/TID/children` always exists. The kernel that this was tried on lacks it, so the newest processes stand in.

Another: that `tail -F` would do for following a log. A reader kept the version that it had opened, and `tail -f` got 7 lines of 60.
The inode number does not change, so `-F` would not have reopened it either. Readers of an unfinished file now see it grow.

## Output whose directory has gone

| option | verdict |
|---|---|
| Fail the next write, and keep the bytes on the machine. | This was the earlier behaviour. Hours of work end early, on a machine that may be thrown away. |
| Write into the item in the trash. | Items would have to become mutable, and their tree is only ever appended to. Only argued. |
| Have the client make the path again, and remove it. | It needs the right to delete, and meets whatever has taken the path. Only argued. |
| Have the committer do that, for a `Patch` with `to_trash`. | Chosen. At first it made the file in the tree and removed it again; [now](bugs/a-save-to-the-trash-is-built-in-the-live-tree.md) it is a change of its own. |

## A save and a replacement in one commit

A writer knows its file by the path and version of its last save. Saves in the background made it likely that a forced replacement shared that
version, and 3 of 120 replaced jobs then ended with wrong bytes. The writer could check its base by content, but could then only fail; that was only argued.
Putting the replacement off could starve a move of a busy directory. So the committer applies such a save last (`engine/commit/saves.go`, since [replaced](exact-versions.md)). After that, 0 of 120 were wrong.

## Reports of failed saves

They are in the servers' memory, and the mounts repeat them. Rows in the catalog would outlast restarts, but need a commit when commits may be
what is failing, and somebody to delete those of machines that never return. That was only argued.

## Figures

On `coppice dev` with the `hostile` store and two mounts, by hand. The machine's load average was over 100, so they are rough.

| what | result |
|---|---|
| From the start of `python3 … > out` until `ls -l` names its writer, 6 runs | 0.3 to 0.6 s. That is before the timer, since a close that hands an empty file to a child marks it. |
| Until another mount shows bytes of it | 2.6 to 2.9 s |
| A job writes 5 MB; `rm -r` in its first second, `rm -r --force`, and `rm -rf` on the other mount | `trash restore` of the directory gave all 5,000,000 bytes each time. |
| 60 commands share one `>`, while `coppice cat` is tried in a loop from 1.5 s on | 0 of 154 tries, in two runs, got a part as the whole. `tail -f` on the other mount got all 60 lines. |
| From `kill -9` of the mount until the file shows as unfinished | 7.8 and 8.4 s |

What the saves in the background cost a fast sequential writer was not measured.

# A file is unfinished until its last close

[The first design](open-files.md) marked a file by a timer, in a commit of its own, and took a close for the last if in doubt. So a part of a file
passed for the whole after any early sync or close, and for good if the mount died then. [The manual](../docs/guide/rules.md#a-file-is-unfinished-until-its-last-close) says what happens now.

## One rule

Every save gets its transaction from `withMark`, which marks the file if more may be written to it, and finishes it otherwise.
For that a mark had to become something that any transaction can carry, whatever became of the earlier ones:

- A file has one claim number from its open to its close, and the committer counts it once.
- A writer whose lease has ended says `again`, and takes one place among the dead.
- Where there is no room for a claim, the entry counts the writer with none. That holds beyond 4,096 files and 256 levels.

A writer must know whether it is counted before it says `again`, so it [asks what became of a change in doubt](bugs/a-repeated-finish-counts-twice.md).
A set of writers' ids in the entry would spare it that. But every mark would log the whole set, and a shared log can have thousands of writers. That was only argued.

## Which close is the last

| option | verdict |
|---|---|
| Only the release finishes. | It is exact, but `close` returns first. Readers can wait, and a copy or a named version cannot: `job && coppice version create` can keep a whole file as unfinished, with no fault at all. And any mount that is killed straight after a close leaves one: [measured](#if-only-the-release-finished). |
| Look at a few likely processes, and finish if in doubt. | This was the first design. It missed high descriptors, mappings and grandchildren. |
| Search all of `/proc` at every close. | Its cost grows with all that the machine has open. One pass took 135 ms with 770 processes and 18,000 descriptors, and 75 ms when cut down to one `statx` each. It was [tried and undone](bugs/a-later-close-forgot-a-sent-descriptor.md), since any socket on the machine could put every close in doubt. |
| Search all who can have the descriptor, and leave it to the release if in doubt. | Chosen. It misses an older receiver whose sender has no socket left. |

A descriptor spreads by `dup`, `fork` and Unix sockets, so those who can have it are few, and can be listed. "Born since the open" is told by the inode numbers
in two listings of `/proc`. Process ids wrap around, and a process's start time is behind a lock that `exec` holds while it waits for the mount to answer a close.
For the same reason the search runs with the file unlocked.

## The counter-example

Two programs write a header and close a descriptor, and then their mount is killed. The first has no other descriptor. The second has one where the
mount cannot look, as in a PID namespace above its own. Until the release, which `close` does not wait for, the mount has been told the same of both.
So it must call the first's whole file unfinished, or the second's part whole. It does the former whenever it knows that it cannot see.

A bare FUSE server on Linux 7.3 bears that out: the flush of a last close and that of any other carry the same handle and no flag, and `close` returns while the release is unanswered.

It does the latter, until the timer marks the file again, for a holder of which `/proc` gives no sign at all, such as an `io_uring` that is registered with a thread and has no descriptor.
Only the first option above would close that window, since such a program looks like any other.

## If only the release finished

A mount was built that takes every close to be in doubt. A program wrote a file, closed it and killed the mount, on the `hostile` store: 9 files of 10 stayed unfinished, against none of 10 as it is now.
A version that was named straight after a close had the file whole all 10 times. So that design would break [P38](../docs/design/promises.md) for every program, to keep P37 for those
that hide a descriptor from `/proc`, which the promises' eighth assumption leaves out. Instead a loop device or a ring that can be seen puts a close in doubt.

## What it costs

On `coppice dev` with the `hostile` store: 150 files of 2 KB, one after another, two runs each. The machine's load average was 40 to 120, so times are rough.

| for each file | commits before | after | ms before | after |
|---|---|---|---|---|
| `tar -x` | 2 | 2 | 80, 92 | 99, 113 |
| `cp -r` | 2 | 2 | 85, 89 | 91, 112 |
| `cp -r` over the same files | 1 | 2 | 47, 46 | 96, 102 |
| `/bin/echo hi > FILE` | 1 | 1 | 85, 62 | 65, 63 |

The mount's own processor time rose from about 4 ms a file to about 10, with some 570 processes on the machine. A mount that marks files also holds a claim lease,
which adds a commit every 1.6 s when nothing else is committed. A file that is synced, or whose first close is not its last, takes one commit more than it did.
Refusing an unfinished file now takes 2 s.
A program that has a Unix socket pays for two passes over all of `/proc` at each last close: on that machine `rsync -a` of 40 small files went from 9.4 s to 14.3 s.
If one process cannot be looked at, as on any mount that is not root's, all such closes are in doubt. A `socketpair` is enough: killing the mount straight after such a close left a whole file unfinished.
A `cp`, `rm` or `version create` straight after it was not affected in 15 tries each. Asking the kernel for each socket's peer would narrow this, and has not been tried.

When every last close searched all processes, every program paid. With 630 to 820 processes, 8,000 to 14,000 descriptors and a load average near 90, a file of `tar -x` went from
90 and 141 ms to 223 and 353, and one of `cp -r` from 90 and 136 ms to 269 and 327. The search alone took 150 ms there.

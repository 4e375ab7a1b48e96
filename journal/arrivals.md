# A delete that goes file by file must not take an arrival

## The problem

`coppice rm -r` is one guarded operation. But `rm -r` on a mount, or `aws s3 rm --recursive`, is a stream of listings and single removals. An independent test moved a result
into a run while `rm -r` was working through it. Both succeeded, and the file was only in the trash. The list of promises made an exception for that; the brief does not.

Yet programs remove fresh arrivals all day, and mean to: the consumer of a queue, a workflow's master, a job whose run was moved. By a single call the two cannot be told apart.

## The options

| option | verdict |
|---|---|
| Refuse any unlink within a minute of another client's move. | Not built. It refuses every queue, needs the mover in the entry, and fails a delete that lasts over a minute. |
| Refuse the move while a delete is under way. | Not built. It needs the same knowledge, and a commit for each walk. |
| Send the version of the directory's own last listing. | Not enough. `rm` lists a subdirectory only when it gets there, and then sees the arrival. |
| Go by the directories that are open. | Not enough alone. GNU `rm` and `find` keep only the last few parents open, and `rm *` none. |
| Remember listings by directory, for the whole mount. | Anybody's `ls` would take the guard away. |
| Hide the arrival: list each subdirectory as of the walk's version, so that `rmdir` fails. | No queue would see an error. But a program would be shown an old listing, which is a wrong answer. |
| Guard every new entry, moved or not. | A lock file or a key that is made again would be refused, which POSIX and S3 programs do not expect. |
| **Remember at which version each program's walk began, and let the committer refuse what has been moved in since.** | Chosen. Entries already say which version attached them. |

The rule is `Look` in `core/namespace/arrival.go`. A mount and an endpoint only say what was seen.
This page tells of the first design. [The second](a-guard-that-fails-closed.md) keeps its looks and journeys, and drops all that went by a program's name.

## Which listings are one delete

Some are certainly one: those that a process makes while it has the parent open, all that one `rm` or `find` makes, and the pages of a listing through S3. We call that a *walk*, and any rename since it began counts against it.

The trouble is the rest: `os.walk`, rsync, rclone, `xargs`, a shell's loop. Their listings are closed, and often made by different processes. A workflow that clears one task after another looks just like them.

### Two tries that failed

Both asked *who is calling*. The first went by lineage: a shell's glob began a walk, and an earlier `ls` did not. The second added cases: the first command that removes only files, an `rm` whose parent is `xargs`,
a directory that has been emptied once, knowledge that stops at a session. Each mended one program and broke another. Independent tests then had four plain clean-ups that were refused, and six deletes that swallowed a file.
No such rule can work, since the callers do not differ.

### What differs is the file

In three of those four clean-ups a worker had *saved by a rename*, within the directory that was then removed. In every swallowed case the file had come *from outside*.
A rename within a directory that is about to go changes nothing: the file would have gone under its old name. So between closed listings only a move into the subdirectory counts.
That is cheap enough in false refusals to treat every loop alike, whoever has listed, and the special cases went. Package `frontend/sweep` has the rule, for mounts and S3.

| how to know where a file came from | verdict |
|---|---|
| The directory's time of last arrival | It is in seconds, and does not say which file. A master that had moved an input in itself would be refused the worker's output. |
| Look for the file in the version at which the delete began | A file that was made since is not there, and its former name is unknown. |
| The last move's source | `mv result run/z/tmp; mv run/z/tmp run/z/out` would pass. |
| **A *journey* in the entry: the version that put it into its directory, and how many levels up it has ever been** | Chosen, in format 7. It takes up to 8 bytes for an entry that was moved. An older move counts as coming from anywhere. |

The fourth clean-up consumed two queues. It removed only jobs that were newer than its listing of the queues. So a sweep of a directory begins only with the removal of something that was there when that was listed.
And a sweep guards only what arrives *ahead* of it. What comes behind is found only by listing again, which is what a queue's consumer does. `rm` is exempt, since what it lists is itself to go.

### A refusal stands

rclone answers a refusal, or the `ENOTEMPTY` that a late arrival causes, by running the whole delete again, and exits 0. So a refusal stands for the process, until a minute after the last removal of that delete. Another command is a new attempt.
A fixed minute from the refusal would have run out during a long first pass. One refusal for each process, widened to a common parent, was built first: two refusals in one program then shut all its queues.
S3 names no process, but a new one has new connections.

## The same calls

Each pair needs opposite answers, and makes the same calls. We answer both as the first, since a refusal keeps the bytes. `coppice rm -r` would refuse the first two as well, for an arrival in the last minute.

| the calls | a delete | a program that means it |
|---|---|---|
| list `run`; remove in `a`; *a file is moved into `z` from outside*; list `z`; remove that unread | `for d in $(ls run); do rm -r run/$d; done` | A master that clears a second task without reading its result. A consumer of two queues that drops jobs unread, and had one waiting. |
| list `run`; remove `0.log`; *the same move*; list `z`; remove it | `for d in run/*; do rm -r $d; done` | `rm run/*.log`, and within a minute `rm -r run/z` |
| list all of `run`, and open each file once; *the same move*; list again; remove it unread | `shutil.move` to another file system | A master that has read a whole run, and does not want a later result. |
| list `a`; remove in it; *the same move*; list `z`; remove that unread | `rm -r a z` | A master that clears two tasks within a minute, and has listed neither parent. |
| be refused; list again; remove it unread | rclone | A program that has decided that it does not care. |

## What cannot be guarded

- A move that lands before a walk's first listing, or before a loop's first removal. Nothing has been deleted yet, so that is `mv`, and then `rm -r`.
- An arrival that its mover then rewrites is a new file, like any that is created during a delete. The rewrite has sent the bytes that arrived to the trash.
- A program that lists one directory again and again until it is empty, and is never refused. Its calls are those of every queue's consumer, and all of those would stop.
- A loop that itself pauses for over a minute between subdirectories. Without a limit, one `ls` and one `rm` would have a shell refused for the rest of the day.
- A move of over a minute before, if the mount or endpoint has not seen the delete's listing: that came from another machine or endpoint. (A [restart](bugs/an-endpoints-restart-ends-a-deletes-guard.md) keeps them.) A plain DELETE carries nothing of its listing.
  To share listings would make each a write. `If-Match` is exact in every case.

## The last minute

`Review` compared the time of a move with the present, so an outage used the minute up. A server cannot mend that when it answers the read:
the move's commit is dated before the outage, and the outage reaches the catalog only with the next commit. So the client asks the committer, by a guard, about any move that seems old.
The catalog had only the sum of all downtime. It now also has the end and length of the last outage; outages less than a minute apart count as one, which errs towards asking.

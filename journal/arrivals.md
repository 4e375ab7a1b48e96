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
| **Remember at which version each program's walk began, and let the committer refuse what has been moved in since.** | Chosen. Entries already say which version attached them, so nothing new is stored, and no clock decides. |

The rule is `Look` in `core/namespace/arrival.go`. A mount (`mount/walks.go`) and an endpoint (`s3api/listings.go`) only say what was seen.

## Which listings are one walk

| the program | how it is told |
|---|---|
| `rmtree`, Go's `RemoveAll` | It lists a directory while its listing of the parent is still open. |
| `os.walk`, a shell's loop, rsync | The parent's listing showed the directory, and removals beneath that have had no pause of a minute. The walk counts from the first. Only names that a listing showed count, and each subdirectory is emptied once. |
| `rm *`, `find \| xargs rm` | A process without a listing of its own goes by a parent's, or an earlier command's of its shell. |
| `rm -r a b`, `find` | By its name. Its calls are just those of a workflow that clears one task and then the next. |
| A queue's consumer | It lists the same directory again, which begins a new walk. Or it has opened the job. |
| A workflow's master | The name was not in its listing. The servers are asked that, so no names are held in memory. |
| A job whose run was moved | Moves of the walk's top, and above it, do not count. |

A first draft credited a move to every ancestor of the mover. The test, which started both the delete and the move, then made each same-mount race pass for the deleter's own move.
Now only the ancestors up to the lister count.

## What cannot be guarded

- A move that lands before the delete's first listing. That is `mv`, and then `rm -r`.
- A program that lists a directory again and again until it is empty, or one that closes each listing and has removed nothing yet when it lists the arrival. Its calls are those of a queue's consumer.
- A program that answers a refusal by running its whole delete again, as rclone does by default. It logs the refusal.
- `for d in $(ls run); do rm -r run/$d; done`. Its calls are those of a person who runs `ls` and later removes two directories by name.
- A delete whose listing the mount or endpoint has not seen: it came from another machine or endpoint, or from before a restart. A plain DELETE carries nothing of its listing.
  To share listings would make each a write. `If-Match` is exact in every case.

The price of doubt is one refusal. A program that lists a name, which another client then replaces by a rename, and that removes it unread, gets `EBUSY` until it looks again, or for a minute.
So does a loop over a listing that, for each directory, waits for another machine to save there by a rename and then removes it, with under a minute between removals.
Its calls are those of a slow delete. A shorter limit would take the guard from a delete that waits for an election.

## The last minute

`Review` compared the time of a move with the present, so an outage used the minute up. A server cannot mend that when it answers the read:
the move's commit is dated before the outage, and the outage reaches the catalog only with the next commit. So the client asks the committer, by a guard, about any move that seems old.
The catalog had only the sum of all downtime. It now also has the end and length of the last outage; outages less than a minute apart count as one, which errs towards asking.

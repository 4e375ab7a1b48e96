# A guard on deletes that fails closed

This was the second guard. [The third](a-delete-is-a-run-of-removals.md) keeps its jobs and refusals, but no listing ends a delete there.

## The problem

[The first guard](arrivals.md) had 2,026 lines, in two copies: one in the mount and one in the S3 endpoint. A review found three faults, each of which showed twice.

- A removal whose listing had not been seen had no guard. A client that listed through one endpoint and deleted through another swallowed a move, as it would behind any load balancer.
- The mount compared its caller's name with `rm`, `mv` and `find`. GNU `rm` under the name `gnurm` swallowed a move.
- A program that had read a new link could not unlink it.

Each listing also read `/proc`, and the mount's lookups were about to be redesigned.

## The options

| option | verdict |
|---|---|
| Refuse whatever came from another directory in the last minute, unless this mount or endpoint has moved or opened it. Let a thread send the version of its first removal. | The review's proposal, which would have deleted about 1,800 lines. Not built. A shell's loop or a pool of threads is guarded only for that minute, and nothing holds between the users of one mount. It refuses a queue's consumer that reads no job, and `rm -r` of a run that has just been archived. |
| Keep the first guard, and add the minute for removals with no listing. | It mends the first fault alone. |
| One sweep for each user or session, whatever it has listed. | Not built. `rm scratch`, another's move of a run, and `rm -r` of that run would be one delete. |
| **One memory for both front ends, by thread and by session, and the minute where it knows no listing.** | Chosen. |

The committer decides as before. `Look.recent` is its one new test. It needs no new stored field, since an entry's journey says whether it has come from another directory.

## Who is calling

| what the first guard asked | what stands in its place |
|---|---|
| Is it `rm`, `mv` or `find`? | All that one thread removes is a sweep, of the directories that were there when it began. |
| Which earlier command of which shell has listed this? That took eight ancestors, with their start times. | The user and the session, which `getsid` gives. So a listing reads nothing from `/proc`. |
| Has a thread opened each file just once, by a sum of hashes, and not waited for a marker? | It has opened as many files as the directory had. |
| Is this a new process of an S3 client, by the age of its connection? | Nothing. A refusal stands for a minute, or until the key is read. |

Two of these are not as plain as we had hoped.

**A copy.** Dropping it was the plan. But `mv` to another file system would then lose what came behind its copy. A rule of "has opened any file" refused a master that had read one log.

**Parents.** A job must be able to remove what it has moved itself: `ls; rm x; mv a d; rm -r d`. With the session alone, the mount's test lost the file in 18 of its 27 scripts once the mover was on the same mount and in the same session.
So a removal reads its process and three parents, once for each process. A move, or the open of an arrival, reads its own parents only while its job is removing things.
It then counts unless the remover, or the shell that runs it, began to remove before and did not start the mover.

## Wrong guesses

- We let any pause of a minute end a sweep. But `rm -i` waits for its user, and a mount can be stopped. A pause now ends one only between two subdirectories whose parent is closed, and the mount notices its own stops.
- We took any `ENOTEMPTY` after a removal for a refusal. Go's `RemoveAll` begins with an `rmdir`, so a consumer could not clear its queue. It takes a count of the names that are left.
- We meant to keep each listing once, for its job. An `ls` in the same session then took the guard from a running `rm`. Each is kept for its thread too.
- We counted the move of any directory above the entry that had ever been moved. The random calls on a mount then met a job that could not clean up in a run that had been published by a rename, and archived. A directory counts only if the kernel has reached it by the name that it has now.
- We encoded the whole memory under its mutex, and made room by sorting it. With full tables that stopped every listing and delete for 62 to 76 ms at each save, and for up to 214 ms at a sort. A save now lets go after each row, and room is made from a sample of 32 rows.

## The price

These plain programs are refused now, and were not. Each makes the calls of a delete.

- `rm` of a name that another client or user moved in from another directory in the last minute, unread and unlisted.
- One thread clears two directories within a minute, and an unread result has come into the second in between.
- A consumer of several queues drops a job unread, in a queue from which it has yet to remove anything.
- An S3 client takes the first page of a listing again and again, and drops what has arrived unread.

To read one file of a directory that has arrived lifts the guard from that file alone.

One delete was guarded less. In `for d in run/*; do sudo rm -r $d; done` the lister and the remover are two users, so each `rm` was a delete of its own. That has been [mended](bugs/the-second-guard-let-four-deletes-through.md).

An endpoint wrote each change of its listings to a log before it answered. It now writes all of them every 2 s, since a listing that a kill loses falls to the rule of the minute.

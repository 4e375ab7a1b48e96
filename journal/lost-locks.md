# A lost lock stops its mount, and only if something came between

## The problem

A client has one claim lease, and so one fence. A mount was cut off for 15 s while one job on it held a `flock` and ran on. All 210 later writes on that machine gave `EIO`, whoever made them, and it had not recovered 20 s later.
Nobody had wanted the lock. On a shared node, one hiccup of the network thus ended every job.

The same wide rule made a read-only sqlite query take 10 to 30 ms, and not 2, whenever any program on its mount was writing: the release of its shared lock waited for every write on its way.

## Whom a lock binds

| option | verdict |
|---|---|
| The holder's process | `flock FILE CMD` holds in one process and writes in another, and a descriptor can be passed on. |
| The locked file | A lock file guards other files, and nothing says which. |
| A lease for each user | Servers would do the sorting. But renewals grow with the users, and a file that two have open has no one lease. |
| **The holder's user, sorted by the client** | Chosen. Servers refuse every write of an ended lease, as before. The client sends again those that no lost lock binds. |

A save is not always made for the user who wrote: a timer makes it, or another user's `fsync`. So an open file knows the authors of its unsaved bytes.
The write-back of a mapping names no user. It counts for all who have the file open for writing, and for everybody if one is root, which may have passed its descriptor on.

## Resuming

To go on, a mount must show that nobody has held a conflicting lock, not even briefly. An unchanged file does not show it, since a lock file never changes.

| option | verdict |
|---|---|
| Revive the old lease. | Writes that were sent under it, and reported as failed, could still land. The model's `SAME_LEASE` shows one. |
| End a silent lease only when somebody wants one of its locks. | Nothing to resume, but its writers would stay live, and every test for a lock would have to end leases. |
| Keep the version of the last grant in a table hashed by file. | A row for every grant, refusals by a neighbour's locks, and a restore changes ids. |
| Search the log since the lease ended. | Its cost follows the length of the outage. |
| **Leave a trace in the trie, which any conflicting grant removes.** | Chosen. It follows moves and restores as a claim does, and costs a grant one or two more seeks of the index. |

The mount takes a new lease, and resumes each lock by its own commit, so one user's loss is not another's. That commit also checks the file's stamps, and that no recovery has undone a change of the old locks.
A write that the servers refused meanwhile is sent again, since its program has been told nothing. Once a program has been told, the lock stays lost.
Only mounts leave traces. A program that uses the SDK has an error that it can act on.

A wake may grant thousands of ranges, so it removes the traces that meet their span, in one pass. That may refuse a resumption needlessly, and never allows one wrongly.

What went wrong on the way:

- Traces first counted as locks for the swap of a draft. The rerun of a dead job could then not have published for 10 minutes.
- A release waits for writes with the lock's mutex held, those writes wait for the resumption, and that needs the mutex. So the release stops waiting when the lease ends.
- Those who wait for a resumption first waited until it had a verdict. A test that loses every answer hung. They now fail when an attempt goes unanswered, as their own request would have.

## Shared locks

Binding by user did not mend the slow queries, since reader and writer are often one user. Not to wait at all would let a write that was sent under a shared lock land after another had the exclusive one.
But a released lock [lingers](lingering-locks.md), and the servers go on counting it as held. So if all of it is shared, the wait moves from the release to the next commit that changes the lock. Whoever could be harmed comes after that commit.

## Checks

`model/locks.pml` passes in 93,669 states, and fails with each of four planted faults.
In half of the simulation's schedules with lockers, those resume their locks, and in half of these the lock is a file of its own. With `keep-traces` planted, the simulation must fail: see `.ci/planted`.

## Figures

One run each, on the `hostile` store and a busy machine.

| | b2cf8374 | now |
|---|---|---|
| A mount is cut off for 15 s, and its lock's holder runs on: failed calls there | 246, and it did not recover | 0 |
| A mount is cut off for 10 s every 3 s: failed calls there | 105 | 0 |
| A read-only sqlite query beside a writer on its mount | 10 to 30 ms | 2.2 ms; 2.5 ms alone |

## Every user again

Binding by user was wrong: [root wrote under a user's lost lock](bugs/a-lost-lock-did-not-stop-another-users-write.md). Root under `flock LOCK sudo` makes the calls of an unrelated job of root's, so no narrower fence is sound.
A lock now binds its whole mount, and the lists of authors are gone. The price is `EIO` for other users from a loss until the release, and an exclusive lock's release waits for all users' writes on their way.
The figures above came from resuming, which stays. To make a loss rarer, a move of a directory above the file no longer counts. The stamps of the path cannot tell that from a restore, which changes the file and leaves its own stamps old:

| option | verdict |
|---|---|
| Refuse only if a directory on the path was born since. | Unsound: a subdirectory can be moved out of a restored one. It also refuses `mkdir archive; mv run archive`. |
| Keep the file's id in the trace. | The swap of a draft keeps ids, and the row would change. |
| **Remove the traces beneath whatever is replaced.** | Chosen. That walk already visits each locked file. |

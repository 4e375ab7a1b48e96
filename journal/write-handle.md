# The write handle: send a save again, and never ask what became of it

## The problem

An append must not be applied twice. The servers remembered a write's outcome for ten minutes, but a failed save is kept for days,
and an entry only counted its writers. So the SDK worked out what had happened: from the reply cache, under borrowed identities; from stamps; and
from a search of the history. The five files that did so grew from 499 to 1,867 lines in 51 commits, and used five words for one idea.
The last resort was to tell a person that nobody could tell.

Now the entry remembers the number of each writer's last save. This entry is about the client's half, `internal/sdk/write`.

## Decisions

All of these were argued, and then tested as described below. None was timed.

| question | chosen | rejected, and why |
|---|---|---|
| Who holds the states of an open file? | The mount, which has the descriptors and timers. The handle has bytes, a name and a number. | A table in the handle: the `Writer` has no use for it, and the mount would have needed a second for its closes. |
| May a file be written while a save is in doubt? | No. The next change first sends that save again. So all saves with one number have the same edits. | A second overlay above the frozen save doubles the code that reads. The old rule, which let overwrites go on, needed a way to void the earlier save from another process. |
| How does the first save find its file again? | By an identity of its own in the reply cache (`conn.Ticket`). Once that is forgotten, by its path, and exclusively. | By path alone: a log that was rotated in between would get the lines twice. An empty create first: a save would be two commits, and a refused one would leave a file. |
| When may the entry forget a writer? | In a save with no edits, and never if one of its saves was in doubt or kept. It then only comes to rest. | Always at the finish: the lost original can arrive after a resave has finished the file, and would be applied again. |
| What does a kept save hold? | The handle's state, with a format number. `resave` rebuilds the handle, and saves. | The encoded request: its chunks may not be in the store yet, and it could go to no other path. |
| Does a mount's successor save by itself? | Yes, but the committer refuses an overwrite if the file has changed (`Save.careful`). | A guard before the save. It also refuses a save whose first try was applied, since that is a change. |
| When is the base of an open file pinned? | After a quarter of the history, and 15 minutes at most. | After 3 s, as for a read: a log that is saved every 10 s would cost three writes for each save. |
| Records with no format | The writer's name is a hash of the record, so a repeated resave appends once. One with appends in doubt goes only to a new path. | Keeping the old inquiry for them: about 400 lines. |

## Wrong guesses

- **Numbers could simply count up.** A mount whose save is refused keeps it, and then marks its writer dead by an empty save. That would use up the kept save's number,
  and the resave would be taken for a repeat and its bytes dropped. Saves now have even numbers, and the empty one takes the odd number below.
- **A save that replaces a file could keep its name.** The replaced file may remember the number, so the edits would be skipped after the file had been emptied. It takes a new name.
- **Two records of one handle would be harmless.** They have one number and different bytes, so the later would pass for a repeat. A record is still replaced in one step.
  If its directory is out of reach, its bytes are spoilt through the open descriptor.
- **An append that was applied before its file was replaced could be dropped.** The finish then put the file in the trash without it, as whole. A test of the old mount caught that.
  The handle now keeps such a save until it is written again.
- **A spool belongs to one tree.** By default all of a user's mounts share it, and another tree would have taken the file for removed. A record names its tree.
- **The SDK would shrink by a third.** Only about a tenth of it was detective work, and the handle needs some of that back. The rest is failover, read-ahead, locks and transfers.

## The cut

`client` had 59 files with 351 dependencies among them, and a first drawing of a split had made a circle: the connection owned the transfers, a transaction owned a mark,
and the send loop started inquiries. Without marks the layers are `conn`, `transfer`, `read` and `write`, with `client` and `client/admin` above them.
The decoder of listings that was written by hand went too. It had taken about a fifth off a listing's time, at 148 lines that had to follow every new field of an entry.

## Tests

A table of 96 cases loses a save's write or its answer, lets the servers forget, moves the file, and sends the save again from its handle or under other tokens. The lost write arrives last.
In a random test, three writers share a file that moves, while calls are cut short, writers die and are resaved, and the committer is killed.
That test and the older stories of a `Writer` passed 80 further seeds each. Of two planted bugs, the random test caught a handle that forgets its save in doubt.
Only the table caught an entry that forgets a writer who had been in doubt, since one client's later writes make its lost ones void anyway.

# Writers have names, and saves have numbers

## The problem

At 0fba283 an entry only counted its writers, and a live one had a *mark*: rows of the catalog in a trie of paths. A count names nobody,
so a finish that was sent twice could finish for another. An append could be repeated safely only for the reply cache's ten minutes,
while a failed save is kept for days. The client therefore had to work out what had happened. Five of its files grew from 499 to 1,867 lines
in 51 commits, and 8 of the 27 known issues were about whether a file is whole. [last-close.md](last-close.md) had rejected names in one line,
because each change would log the whole set. That was wrong: a change logs only the records that differ, 41 bytes each.

## Where the number lives

| option | verdict |
|---|---|
| A catalog row for each open file, with its place, lease and last save | A row takes a write off the parallel path. In a prototype on 4 loaded cores a put cost the committer 39 to 44 µs, a mark and its finish 202 to 212, and a name in the entry and its removal 83 to 91. |
| Names in the entry, and the number in the writer's lease row | Only appenders need the row, but each needs a lease first, and the collector must expire it. Not built. |
| A name is a claim lease and a number | A mount that comes back has a new lease, and `resave` has none. Both need the old name. |
| **A random name, with the number and the current lease in the entry** | Chosen. |

The catch is that others can take a name off: a rewrite, or `coppice finish`. An append in doubt would then land twice. So both leave
the record as *resting*, with its number. The same stage lets a shared log be whole between appends.

A record also has 8 bytes of the id and the birth of the entry that it opened. A clone of a directory touches nothing beneath its top,
but all ids there are new, so all its writers are dead at no cost.

## What it costs

One process with the committer and a calm store in memory, 4 cores of a busy machine, 1,024 writers, 25,600 files of 100 bytes at depth 12,
three runs in turn. CPU is that of the whole process, the senders included.

| | writes a file | µs of CPU a file | files a second |
|---|---|---|---|
| a plain put | 1 | 30 to 39 | 48,400 to 54,900 |
| a put with a mark, then its finish | 2 | 230 to 268 | 5,700 to 7,400 |
| create, save and finish, by id, each with its entry in the answer | 3 | 163 to 185 | 14,100 to 15,700 |

A save costs nearly twice a put. In a profile, copying the request to bind its base took 12%, describing the entry 9%, and hashing ids 8%.
None of that has been tuned.

## One operation, not three

Open, save and finish were first drawn as three operations. As one field of `Patch` they need no new rights, limits, prefetching or fingerprints.

## Conflicts

To settle a conflict the committer needs the file that the writer started from, in an older version. Preparing that can take a lease and a pack.
So a server sends saves without it, and prepares it only if the committer asks. The client still sends one request.

## What went wrong on the way

- **A truncation of an empty file.** At first it replaced nothing, so two jobs that both ran `> out` mixed their bytes. To replace the file always would break
  the ranks of one job, which each truncate and then write their own part: the last to save would win, and the file would be whole, with holes.
  Now they share the file until the first edits of one meet another's bytes at offset 0.
- **An item in the trash had the writer's last view.** A `chmod 600` or a move made elsewhere before the delete was undone by a restore.
  The server now looks up where the file was last, and what it was like.
- **A finish set the change time.** It comes after `close` has returned, so `tar` would have seen a file change as it read it. A change of writers alone now keeps that time.
  It still moves *changed*, on which the exactness of versions rests. So `rm -r` must ask the holders when it looks, and not only when it is refused.
- **A move beyond the history.** The simulation, whose history is half a second, sent a save to the trash although its file had only been moved.
  That is the limit of a `Ref`. The check now excuses it only if the history has indeed gone.

## Tests

`TestSavesAgreeWithTheModel` sends one write to each of up to 300 directories at once, through divided, small and serial batches, and kills the committer
in one round of eight. It compares each outcome, the tree, the trash and the live writers with a model. In the simulation, *jobs* write files through the SDK while
those are moved, cloned, replaced and removed.

Seven bugs were planted, and each was caught. One answered a save with its file as it was before, and one hid open files from divided editors alone.

## The SDK's marks

`Client.Mark` was deleted with the counts, though programs could rely on it. It is back as a named writer whose saves have no edits.
One of its promises needed the servers: the client's own put keeps the mark. To keep every writer of the sender's lease would not do,
since an open file that has been overwritten must learn that it was. So a save asks for it.

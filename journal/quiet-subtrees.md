# Leases on what nobody is changing

## The problem

Place leases covered only the directories of a path. Every `stat` of a file, every absent name and every listing still asked a server, each time.
A Python program makes hundreds of those before it does any work, in an environment that has not changed for months, and the lab starts thousands of such jobs.
In `bench lab`, the 7,800 directories of inputs also filled each mount's share of the committer's table, so mounts kept starting afresh: 2.6 reads for each operation.

## What was chosen

One more kind of place, the subtree, under which nothing may change. `docs/design/read-leases.md` has the rules.

| question | answer | rejected, and why |
|---|---|---|
| What is leased? | The highest quiet directory. One grant covers a million files. | A lease for each file or directory: 4,000 mounts times 50,000 files is not a table for one committer. |
| How quiet? | 10 s without a change, and a minute after a recall. | A minute for both. The second rule already stops a directory that changes now and then, and the first decides how soon a new environment is fast. |
| Who checks that? | The committer, before the grant and again after it. | The mount alone. It holds a busy directory's place for hours, so its idea of the last change is old. A futile grant of `/lab` would recall every place beneath it. |
| What does a new committer hold up? | Writes in directories that have not changed since the version in some holder's row. | All writes: a mount that dies with the committer would stop the tree for 4 s. A directory's time: it rests on the clocks of two machines. A row for each subtree: a commit for each grant. |
| How do listings help? | A listing is kept with its directory's last change, and answers lookups once a subtree shows that this is still the last. | Tying it to the grant. `ls -l` lists first, and the grant comes too late for it. |
| Does the commit loop wait for grants? | No. A grant is entered at once, and announced with the version of the batch that was being filled. | Granting between two batches, as before: the loop waited for up to 64 polls of 256 places. |

Most writes pass the table without a lock: it counts subtrees by the length of their paths, and looks only at ancestors of such a length.

Two smaller rules keep the table small. A place is asked for at its second lookup, since most directories of other workers are looked up once.
And a mount gives back the places that it has not used for a while.

## What it costs

The first write in a leased subtree waits for a round trip to every holder, or 4 s if one is dead. Before, only moves of directories did.
A revoked token's mount goes on answering from memory until its next poll is refused, which is within a second.
A quota's room is not covered, so an open for writing in a subtree asks a server again.

## Traps

- A restore from the trash with no destination has no path in its plan. The committer reads the item first.
- A token that only passes through a directory is shown a last change that never moves. Its listings must not be kept.
- A lease gives a directory's old attributes with a new version. Ordering sights by version let such an answer overwrite a fresh one, so they are ordered by last change.
- A new committer looks at the directory above a write. For a write that was applied side by side, that could lie above its editor's scope, and the committer panicked. The outside check found it; the tests here had batches too small to be spread.
- An unfinished file is never kept: its writer can die with no change to the tree.

## How it is checked

`model/leases.pml` has the rule for a new committer, and fails if a subtree is granted before its row is published. The random test of `engine/leases` checks every answer from
memory against the tree of that moment, through cuts and failovers. `lab/twins` runs with a quiet time of 20 ms, and catches the planted bug `skip-subtrees`.

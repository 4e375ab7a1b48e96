# Requests by id, and one plan for each write

**The problem.** An [id](ids.md) can be checked at a path, but cannot be looked up. A request must still reach its file after any moves, and never reach another.

## How an entry is found

| option | for | against |
|---|---|---|
| A Ref has every ancestor's id. Servers keep the latest move or removal of each id. | One step for each level, however many moves. A prototype followed 626,127 refs in about 3 µs each, and gave no wrong answer when a tenth of its hints were dropped. | 192 more bytes at depth 12, in each request and each remembered outcome. Moves and removals must log ids, or each replay must hash. The history is searched by path, so that is a second algorithm. |
| **A Ref is a path, an id and a version.** Servers index recent moves by their source. | Nothing more is logged. Removals need no hints: the id is simply not there. Memory and history are followed alike. | One step for each move since that version, so there is a budget, and clients refresh their Refs. |

The first plan was to park a write in the committer while the history was read. In place of that, the server that receives a write brings its Refs up to its own version.
The committer then follows a few commits' moves, and builds its index only when a base is not in its place. The receiving server cannot refuse a write whose base is gone, or lies where
the token has no right, because it may be a repeat of one that was applied. So the committer checks the rights of such writes.

For old Refs, the watch's feed was the obvious tool, and is wrong. For a file that was removed from a busy directory it can skip nothing, and would read a day's commits.
A search of the checkpoints for the id needs about 15 lookups for a day, and then 4 s of commits. Both figures are reckoned, and not measured. Progress is remembered, so a timeout loses none.

**A hole that reading the code found.** A write that changes nothing, such as a repeated save, leaves no stamp. So a move could follow it in the same commit, and its client would make a Ref
that is true of no version. Its next save would have gone to the trash. An entry that has been described now stays in place for the rest of its commit.

## The entry in an outcome

A mount needs the entry that its write left. A read at the outcome's version will not do, since appends follow one another within a commit. So it is stored with the outcome,
in the commit and the reply cache, and is charged to the token in both. Attributes are in it, up to 4 KiB; the change itself has those too, so it at most doubles them.

## One plan

Seven functions each worked out what an operation touches: its targets, what it displaces, its footprint, whether it is one step, its paths, its depth and its rights. They are now one table in `core/plan`.
Binding a Ref needed all of them to agree. The first version forgot that a write with an amendment is never one step, and a test caught it.

## What it costs

This is the CPU of a whole committer on a store in memory, for batches of 1,000 writes at depth 12. The figures are the median and the range of five alternating runs, on 4 cores of a machine with a load of 25.
So only large differences count. The bytes are those of a commit before compression.

| write | 0fba283, µs | without the memo, µs | now, µs | bytes |
|---|---|---|---|---|
| put | 9.6 (6.3–11.5) | 12.1 (10.2–12.6) | 11.8 (7.0–16.4) | 117, as before |
| put, described | | 16.3 (16.2–18.4) | 14.3 (11.7–18.4) | 255 |
| put by Ref, described | | 22.8 (17.3–27.3) | 20.4 (18.1–22.7) | 255 |
| move | 11.8 (10.9–13.0) | 18.3 (16.6–19.3) | 17.6 (13.6–19.2) | 190, from 172 |
| move by Ref, described | | 36.3 (30.0–36.7) | 29.9 (27.0–33.5) | 336 |

The memo is 64 ids that an editor has lately derived. I expected hashing to be most of the cost, and it was a tenth to a fifth. A write as the mount sends it still costs twice a plain one.
The suspects, none of them profiled: `bind` copies the whole request by reflection and plans it three times, and a described entry is encoded, and then decoded again on the batch loop.
Half of the 138 added bytes are a path that the client nearly always knows.

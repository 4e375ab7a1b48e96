# Two jobs, or two ranks

[The last to empty a file owns it](last-to-empty.md) has taken the place of this rule.

## The problem

Two jobs that write one file must not be mixed. The ranks of one job must be. Both open the file with `O_TRUNC` and write at offsets, so the calls do not tell them apart.
The committer used to guess: a first edit that met bytes at offset 0 was a second job. Seven reproductions showed that guess wrong, in both directions.

The rule is now: writers on different mounts that have each made or emptied a file share it, until one changes bytes of another that it has not seen. Equal bytes change nothing.

## Options

Only the last two rows were built. The others were given up on a counter-example.

| option | why not |
|---|---|
| Every truncation to 0 is a new birth. | copytruncate would free nothing, since the logger wins its whole file back. After a collective open, one rank's `ftruncate` would part it from the others. |
| A new birth when a rewrite finishes a dead writer. | It parts a rank that was silent for 8 s from its job. |
| The committer compares the bytes. | It never reads chunks, and a header is in a chunk as soon as its save is over 64 KiB. |
| The answer says who the rivals are, and which ranges were dropped. | Outcomes are stored in commits, so that is a new format. |
| The entry stores who wrote which range. | A new format, and a list without a bound in the entry. |
| A truncation of a file that another is writing fails the `close`, if holes remain where that one's bytes were. | It catches a rank that opens after another's save. But `lab/twins` failed on its first seeds: a program that empties a file which it has seen, and then writes it sparsely, is right to expect what a local disk does. Only bytes that were cut off unseen count now. |
| **The writer keeps account, and compares.** | Chosen. Nothing new is stored. |

A rival that rests needed a state that format 6 lacks. It is stored as *overtaken*, with a later version of rest than the file's birth, which no record had before.

## What it costs

These are counts of requests; nothing was timed. A writer without rivals makes the same requests as before, each some 20 bytes longer.
One with rivals makes a second commit at its first save, and at each that meets others' bytes, which it also reads. That is tried up to 16 times while the others write on.
A writer that displaces a file reads at once where that had bytes. At first it put that off until its close, and so failed a sparse output that had stayed open for longer than the history.

## What is left

- Until [one has closed](bugs/a-closed-outputs-header-was-changed-in-place.md), bytes that two rivals have both written, alike, may be changed in place by the first who does so, as a rank changes a header. They part when the other writes those again. If it never does, the file keeps the change.
  The other compares with the versions of its first and its last save, so it misses a change of its other bytes that came before its last save.
- A displaced file stays unfinished in the trash if it may have bytes of the winner that its own writers did not write too. At first any common start counted as shared, and the exhaustive test found half of a job in a whole item.
- A rank that truncates the file after it could see another's part, and then leaves a hole there, gets what a local disk would give it. The other's part is in the trash.
- The entry does not say who wrote which bytes. So once its rival has written any, a writer also parts over the unseen bytes of a third, who never emptied the file.
- A mount's descriptors share one output. One that did not empty the file parts from a rival as the others would, unless the mount has seen that one's bytes.
- Beyond 4,096 separate ranges, a writer counts its narrowest gaps as its own.
- If another mount appends to a log between a copytruncate and the next save of a logger without `O_APPEND`, that looks like a rewrite, and the logger brings its file back.

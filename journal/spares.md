# Spares

[One lost object stopped every start](bugs/one-lost-object-stopped-every-start.md), if it was a commit of the tail or a pack of the catalog. So each is now stored under two keys.

## The rule

`Layout.Copies` gives an object's keys, and `ParsePack` takes either for the object. It is stored when all its PUTs are acknowledged, and is there if any copy is good.

| who | what follows |
|---|---|
| A server | It reads the spare if the first copy fails. If both do, the first one's error counts, since an old object has no spare. |
| The collector | The spare sorts just after the first copy and gets the same verdict, as does an orphan's. |
| `fsck` | It reads both, and reports a bad copy as spared. The setting `spares-from` says which objects are too old to have one. An epoch's first commit makes that, if the tree lacks it. |
| A backup | Spares are objects like any other. One bad copy does not make it incomplete. |
| A repair | It tries the other copy before the backups. A commit is checked by its hash. A pack of the catalog is checked by its size, its two halves and the hashes of the blamed blocks. |
| `recover` | A commit with one copy may have been published, so it counts. If it was not, it is like any that was stored and not published. So the rule for gaps is as it was. The newest 97 get any copy that they lack. |

## What it costs

One simulated minute on `hostile`, with hedging. Each writer creates a small file every 100 ms. PUTs include their repeats.

| | one writer, before | after | 35 writers, before | after |
|---|---|---|---|---|
| PUTs of commits | 1,193 | 2,439 | 7,535 | 13,701 |
| their bytes | 458 KB | 935 KB | 5.7 MB | 10.9 MB |
| PUTs of the catalog | 17 | 37 | 21 | 39 |
| their bytes | 124 KB | 263 KB | 1.3 MB | 2.4 MB |
| a write's p50, in ms | 28 | 37 | 41 | 50 |
| its p99 | 76 | 77 | 85 | 95 |

A write waits for the slower of two PUTs. History holds twice the bytes and objects of commits, and the sweep deletes twice the keys. A commit that the store hides takes two GETs for each try.

A small file now crosses the committer's link three times, and not twice. In `TestAThinLinkOnlySlowsWrites` a burst is saved at 48% of the link's rate, where it was 97%, and lasting
loads at 31 and 41%, where they were 51 and 60%. No second copy could meet that test's old limit of 70% for a burst. It now counts the crossings, and demands the same use of the link as before.

## Limits

- Both copies are in one bucket, under one prefix. They guard against the loss of an object, and not of a range of keys.
- A first copy whose GET hangs, or fails for ever with a server's error, is waited for. The spare is read only once the store has answered.
- A bad copy that no server reads is found only by `fsck` or a backup.
- An older binary reads such a tree, but stores no spares and deletes none. While one commits, `fsck` reports the spares as missing, and a repair finds new ones in each round.
- A collection counts a spare as deleted even for a pack from before spares.

## Weighed, and not built

| option | why not |
|---|---|
| Answer when either copy is stored. | It would be faster than before. But the newest acknowledged writes would have one copy, just when all servers stop. |
| Put each commit in the next one too. | It needs no more PUTs, but the same bytes, and the last commit would have one copy. |
| Have the store copy the object. | It would spare the link, but must wait until the store shows the first copy. |
| Delete a commit's spare once a checkpoint has passed it. | It would save room, but be a second schedule of deletes, and leave history with one copy. |
| Drop the second half of the catalog's packs. | Older packs need the code for it anyway, and it lets a repair check a whole pack. |

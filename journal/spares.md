# Spares

[One lost object stopped every start](bugs/one-lost-object-stopped-every-start.md), if it was a commit of the tail or a pack of the catalog. So each is now stored under two keys.

## The rule

`Layout.Copies` gives an object's keys, and `ParsePack` takes either for the object. It is stored when all its PUTs are acknowledged, and is there if any copy is good.

| who | what follows |
|---|---|
| A server | It reads the spare if the first copy fails, or goes unanswered for 3 s. If both do, the first one's error counts, since an old object has no spare. |
| The collector | The spare sorts just after the first copy and gets the same verdict, as does an orphan's. |
| `fsck` | It reads both, and both halves of a pack of the catalog, and reports a bad one as spared. The setting `spares-from` says which objects are too old to have one. An epoch's first commit makes that, if the tree lacks it. |
| A backup | Spares are objects like any other. One bad copy does not make it incomplete. |
| A repair | It tries the other copy before the backups. A commit is checked by its hash. A pack of the catalog gives only the blamed blocks, by their hashes, unless it replaces one that is missing. Then its size and its two halves are checked too, and a check must have read the whole catalog without blaming it. |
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

## On a thin link

With a spare, a small file crosses the committer's link three times, and not twice. `TestAThinLinkOnlySlowsWrites` cannot pass so. These are the shares of the link's rate at which it saves files:

| | a burst at 100 Mbit/s | 32 writers at 10 | 200 writers at 2 |
|---|---|---|---|
| the test demands | 70% | 33% | 33% |
| before spares | 97% | 51% | 60% |
| always a spare | 48% | 31% | 41% |
| the store copies it, or a PUT if it is hidden | 50 to 51% | 29 to 31% | 31 to 33% |
| the same, waiting up to 3 s for it unless the link is idle | 57 to 63% | 27 to 30% | 37% |
| the same, waiting for as long as it is hidden | 37 to 42% | 12 to 19% | 54 to 55% |
| **no spare for a large commit** (300 runs) | 89% | 37 to 53% | 40 to 43% |

Copying would have kept all the protection, so it was tried first, with a copy that costs nothing once a HEAD finds its source. It failed under each of six rules for waiting, three runs each.
The hostile store hides a new object for up to 10 s, and the whole burst may take only 11. Where nothing is hidden it gave 98, 47 and 60%.

So while the link is thin, a commit of 512 KiB or more gets no spare. Its first byte says so, under its hash, so `fsck` and a backup still demand every spare that was stored.
`uplink` calls a slow store congested too, so `engine/commit/thinlink.go` asks for more. Beside a large commit that has taken 200 ms it repeats the PUT of the epoch's record three times.
The link has held the commit up if the commit outlasts them by twice as much as their times differ, and the store has failed no PUT meanwhile. Each such commit adds one to a score, and each other large one takes one away.
At three the link is thin, unless it carries 32 MiB/s. Ten large commits in a row that it has not held up end that. So does one that is stored at 32 MiB/s within 200 ms, and so do 10 s without any.
Even so a commit keeps its spare [unless the link is busy](bugs/an-idle-link-was-taken-for-a-thin-one.md).
The first rule was stricter, and [did not hold on a real socket](bugs/a-thin-link-is-not-always-seen-to-be-thin.md).

No commit goes without its spare in the tests of a full link of 1 Gbit/s, of slow PUTs and of throttling. In a brownout of 10 times none of 2,850 large ones did, and in one of 30 times 13 of 2,685.
A store that takes 2 MB/s on each connection looks like a thin link, and there most did even under the first rule.

## Limits

- Both copies are in one bucket, under one prefix. They guard against the loss of an object, and not of a range of keys.
- A server [reads past a copy that the store never answers for](bugs/an-unanswered-copy-stopped-a-start.md). So do [`recover` and a backup](bugs/one-object-that-hung-held-a-command-for-ever.md). `fsck` checks all the rest, and then fails, since it cannot vouch for that copy.
- While the spare of a hidden or lost first copy goes unanswered, a server keeps asking the store for the first, and goes back to its peers only with its next attempt.
- If [neither copy is answered for](bugs/packs-that-hung-held-up-others.md), and no peer has the object, whatever needs it waits.
- A large commit on a thin link has one copy, for good. That is a [known issue](bugs/one-lost-object-stopped-every-start.md). A binary from before that rule refuses such a commit, as of an unknown format.
- A bad copy that no server reads is found only by `fsck` or a backup.
- An older binary reads a tree that has none of those, but stores no spares and deletes none. While one commits, `fsck` reports the spares as missing, and a repair finds new ones in each round.
- A collection counts a spare as deleted even for a pack from before spares.

## Weighed, and not built

| option | why not |
|---|---|
| Answer when either copy is stored. | It would be faster than before. But the newest acknowledged writes would have one copy, just when all servers stop. |
| Put each commit in the next one too. | It needs no more PUTs, but the same bytes, and the last commit would have one copy. |
| Have the store copy the object. | It would spare the link, but must wait until the store shows the first copy. See the figures above. |
| Cut a large commit into four objects, and add a fifth of parity. | By arithmetic it would save the burst at 78%, and survive the loss of any one. But all that reads, lists, copies or deletes commits would have to change. It has not been tried. |
| Delete a commit's spare once a checkpoint has passed it. | It would save room, but be a second schedule of deletes, and leave history with one copy. |
| Drop the second half of the catalog's packs. | Older packs need the code for it anyway, and it lets a repair check a whole pack. |

# A last reading of what is behind the servers

A model that had written none of it read what has changed there since 0fba283, looking for lost data, wrong answers, hangs and leaks.
It found no way to delete live data, and no leak to a token. It found five bugs, each of which was shown by a failing test before it was mended.

## What was read

| area | files |
|---|---|
| Collection | All of `core/counts` and `maintenance/gc`, with `packs` and `mend`. |
| Backups | `maintenance/backup`, but for half of `repair.go`; fsck's inventory; the commands. |
| Commits | The backlog, racing copies, the publisher, batches, saves, refs, recalls and parking; segments; replay in runs, skimming and the reply cache's changes. |
| The register | Parcels and their ring. Not `slow.go` or `ticker.go`. |
| Recovery | The search, the salvage of disks and the rebuild. |
| Servers | `engine/leases`, the rights in `engine/access`, ids, sessions, `base/sockets` and `base/tasks`. Not `server/crowd`. |

The S3 client, the B+tree's forks and the clients were not read.

## What was found

| bug | how it was found |
|---|---|
| [Backups of a `replicated` tree could not be opened,](bugs/backups-of-a-replicated-tree-could-not-be-read.md) and `backup get` gave up at one lost pack. | By asking which error a missing object gives in each wrapper of a store. |
| [A lost directory with an unfinished file](bugs/a-lost-directory-with-an-unfinished-file-could-not-be-discarded.md) could not be discarded, and held up stats and collections. | By asking what each new reader of the tree does at a lost block. |
| [A repeated patch forgot that its start was a part.](bugs/a-repeated-patch-forgot-that-its-start-was-a-part.md) | By comparing a message with its encoding in the log. |
| [Readers with no lease waited for deleted counts.](bugs/readers-without-a-lease-waited-for-deleted-counts.md) | By stopping each of them at a named point, while another collection ran. |
| Those who shared the read of a segment did not see its bytes move, and gave up on a slow link. | By running the existing tests under the rule `replicated`. |

Four of the five lie where two features meet, each of which was well tested alone.

## The experiments

**Every test under the other rule.** No test in `maintenance/` used `replicated`. A build overlay that sets it in `commitlog.NewRoot` runs them all that way, with no edit.
The tests of `gc`, `fsck`, `ingest` and `cli` passed, and one of `backup` showed the last bug above. One of `server` hung, since a root of format 3 can have no rule.
Many of `recovery` and `mend` failed, because they recover
without the members' disks and still expect the last 2 s, or look for a commit under its own key. Not each of those failures was traced.
The random test of `mend` now runs under both rules, gives `recover` a disk, and damages segments too. It passed 40 seeds.

**Collection with the newer features.** `gc.TestKeptDirectoriesAndDisplacedSavesReadBack` is new. It mixes names of directories, pins, clones, a rule of expiry, and saves to files
that have been removed or replaced. Sources are committed many collections after they were prepared. It passed 500 seeds.

**Life after a restore.** The random history of backups was run for 24 seeds under `replicated`, with more done to each restored tree: it was collected, checked,
backed up twice, restored again and checked again. All passed. That change was not kept, since it makes the test much slower.

## The disk cache's tests

They were weaker than at 0fba283. The server's cache had been the only test of `base/diskring` under damage, a full disk, a resize and renewal.
Those four went when the server began to keep whole packs, though clients still use the ring. They are back, as tests of the ring.
Two more show that a server replaces a damaged pack on its disk, and that a scan leaves the disk alone. Three deliberate bugs were tried, and each was caught by one of these.

## False alarms

| suspicion | why not |
|---|---|
| Two pins of one commit sort by their nonces, so the one that holds less could decide what is kept of a version. | Run. The second takes its scope from the first. |
| A sweep by a half-counted table could delete a chunk that only a name's new tree has. | By reading: that name makes a collection due, so there is no idle sweep. The sweep now goes by the last whole table all the same. |
| A follower's prune could delete what its next backup takes over. | By reading: it keeps the base, and all else is claimed before it is trusted. |
| `LastSeen` could wait for ever if the last commits change no file. | By reading: the feed yields those too. |
| A stat of many paths could lose a name's scope as it warms them, so that a path outside passes for absent. | By reading: the warmer copies the scope. |
| A lagging server could answer a revoked token from a later version. | By reading: the token is checked again as each frame is sent. |
| An expired child token could be renewed after its family had forgotten it. | By reading: no descendant can be renewed. |

## Left as it is

- `rm -r` and `restore` need `--force` above a lost block that held an unfinished file. They cannot know that nobody is writing it.
- A rule of expiry stops at a lost directory, until that is discarded. `status` reports the failing task. This was seen by reading only.
- `backup get` copies a large directory only up to a damaged block of it. A restore and a discard get the rest.

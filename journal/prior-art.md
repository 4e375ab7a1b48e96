# Prior art

The starting design came first, and already named ZFS and WAFL. This reading came after the code, to check
it: what is borrowed, and whether each departure has a reason. It changed no decision. WAFL and Hyder were
read in summaries, not in their papers, and none of these six systems was run for it.

**ZFS and WAFL** [1, 2] copy a tree on write, publish it at one root every few seconds, and make a snapshot by
keeping that root. In between, a log of operations makes writes durable. That is our fold and our commits.
But their log is replayed only after a crash. Ours is chained by hash, replayed by every server, and each
commit in it is a version (`chain`). ZFS frees a block by its birth time, with dead lists for snapshots and
live lists for clones. We keep only the birth time, as a pack's number, which tells a young trace where to
stop. Any directory can be cloned anywhere, so we trace (`gc`), and pay in reads for what ZFS knows at once.

**Dolt** [3] keeps hashed nodes of about 4 KiB under one root that moves by compare-and-swap, as we do. Its
prolly trees split where a key's hash says, so equal contents give equal trees, however they came about.
Ours split by count (`tree`), entries carry version stamps, and a `block.Ref` holds a place as well as a
hash. So a read needs no index from hash to place, and an edit loads only its own path. The price: our
hashes prove integrity and shared descent, but two equal directories built apart share nothing.

**lakeFS** [4] stores a commit as a two-level Merkle tree over a flat space of keys, and keeps branches and
uncommitted writes in a database. We too put what is mutable outside the store, but only the root: each
acknowledged write is already in the bucket, and has waited for a PUT to get there. With flat keys, renaming
a directory is not atomic and touches every file. With a tree for each directory (`namespace`), a move
relinks one entry, but a cold lookup reads a node or more at every level. lakeFS and Dolt merge branches. We cannot.

**Icechunk** [5] is the nearest in aim: immutable files in a bucket, one mutable pointer, and a rebase for
whoever loses the race. It needs no server, because it requires conditional updates and read-after-write
consistency. Our store has neither, hence the register. Its writers race for the pointer, one winner at a
time; ours send operations to a committer, which swings once for a whole batch (`commit`). Its collector
spares what is newer than a cutoff time. Ours leans on no clock: only a commit ends an object's life.

**Hyder** [6] is one copy-on-write tree in a shared log, unpartitioned. A transaction runs on a snapshot and
appends its changes; every server then *melds* the log in order, and aborts those that conflict. We keep
the single order, but decide before logging: the committer re-checks preconditions on the newest tree, and
the others replay effects. So two creates in one directory never conflict unless their names do. Where a
caller does depend on what it saw, a guard compares version stamps, which is optimistic validation of a
subtree in one descent. Meld is Hyder's critical path, and the committer is ours: more servers add no writes.

Little here is new but the combination, on a store that promises so little. The reading leaves two things
untried: prolly trees, which would matter if trees were ever compared across buckets, and live lists in place of tracing.

1. OpenZFS, `module/zfs/zil.c` and pull request 8416; Ahrens, *How ZFS Snapshots Really Work*, BSDCan 2019.
2. Hitz, Lau and Malcolm, *File System Design for an NFS File Server Appliance*, USENIX 1994.
3. Dolt, `go/store/prolly/tree/node_splitter.go` and `go/store/chunks/chunk_store.go`.
4. lakeFS, *Versioning Internals*, and issues 1982 and 7418.
5. Icechunk, its specification (2.1), and its guides to version control and expiration.
6. Microsoft Research's page on Hyder; the abstract of *Optimistic Concurrency Control by Melding Trees*, VLDB 2011.

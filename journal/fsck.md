# Checking a tree while it is being collected

`fsck` has to call a missing pack damage, on a store where a missing object usually means "not yet" or
"moved", and beside a collector that deletes what it is about to read.

**It reads for itself.** The servers' depot was the obvious reader, and the wrong one: its cache is keyed by
hash, so a sound copy of a block would vouch for a damaged one, and it waits for a missing pack for as long as it is
allowed to. The collector's trace has no paths and no totals, and its mistakes are among those to be found.
So `fsck` reads packs from the store in pages of 256 KiB, and remembers blocks by place.

**What keeps things still.** Three ways were weighed; only the last was built.

- Turn collection off for the duration. A check that dies leaves it off.
- Take one snapshot of the books and pin all that it holds. Trash cannot be pinned, pinning a day of history is
  a row for each fold, and the snapshot's own blocks are collected during a long check.
- Pin the live tree only, read the books a page at a time from the newest state, and ask before reporting a
  finding whether its holder is still there. (A holder is the name, pin or item of the trash that keeps the data.)
  One that is released never comes back, so if it is there afterwards it was there throughout.

The live tree is the first fold with every change acknowledged before the check, so all of it is in blocks.
Later versions are checked as commits.

**Measured** at 26ade13, with real processes on the hostile store, 20 s of history, 1.1 million files, on a shared machine:

| | nodes | bodies | commits | damage | time |
|---|---|---|---|---|---|
| under `bench lab` at 5,000/s, with collection running | 64,114 | 137,945 | 1,299 | 0 | 13.9 s |
| after `recover`, with `--data` | 73,689 | 151,336 | 2,011 | 0 | 17.5 s |
| one pack of bodies deleted, one bit of a node flipped | 73,688 | 151,335 | 2,015 | 3,984 files and 1 directory, by path | 37.0 s |

The last includes 30 s of waiting for the store to show the pack. The server that checked peaked at 684 MiB.

**Limits.** What clones and versions share is reported once, under the first path that reached it. A million
nodes are remembered, and [the large ones apart](a-billion.md); beyond that, small shared subtrees may be read again. Bytes of a
pack that nothing refers to are not checked. A leak is judged from a listing, so it may be deleted already.

# Repairs

A second copy is worth little if nobody notices that the first has gone. Only `fsck --repair-from`, run by an operator, used to store one again.

## One verdict

The collector, `fsck`, backups and `recover` each had a loop that decided when a hidden object is lost and when wrong bytes are damage, and each treated spares
in its own way. `storage/stored` is now that loop. It tries every copy before it waits for any. To judge them one after the other would mean waiting
30 s for a lost first copy beside a good spare. "Too new" is given only for bytes that match their hash, so damage cannot pass for it, nor it for damage.

Two things stay outside it, on purpose. A server's reads never call an object lost, since no answer may rest on time. And the collector waits 2 minutes and not 30 s,
since it also waits for packs that it has just stored, and giving up costs it a whole collection.

## Which copy is the good one

A commit has its hash, and a pack of the catalog holds everything twice. A pack of directories had nothing: its blocks' hashes are in their parents.

| option | verdict |
|---|---|
| Copy whatever is there. | If the missing copy was only hidden, and the other has rotted, that destroys the good one. It is used only for old packs, and never in the place of bytes that exist. |
| Put in only the blocks that a reader has blamed. | Always safe, and kept for old packs. But a zeroed pack needs a reader for each block. In a test reads alone left one block unmended, and it took a check to finish. |
| A hash in the pack's row of the catalog | Rows come from checkpoints, compaction, imports and recoveries, so four formats would change. A backup could not use it without loading a catalog. |
| **A CRC-32C at the pack's end** | Four bytes, written in two places, and unseen by readers. |

## Finding a bad copy

Reads go to the first copy, so they never find a lost spare. `fsck` reads both, and its server then repairs what it found, but somebody must run it.
So one server patrols. Routine work may not grow with the tree, so the pace is fixed.

| option | objects a day | requests a day |
|---|---|---|
| Read both copies of one object a second | 86,000 | 173,000, and up to 700 GB |
| A HEAD for each, at that pace | 86,000 | 173,000 |
| **List 10,000 keys every 10 minutes,** under each of two prefixes | 1.4 million | 2,900 |

The two keys of an object are neighbours in a listing, so a lost or truncated copy shows there. The listing only suggests: both copies are then read, and the
catalog is asked whether the tree keeps the object. ETags would show rot too, but differ between equal objects in a bucket that is encrypted with KMS.
Each patrol also reads 16 objects whole, which covers a small tree and samples a large one. Under steady load the log gains 11.6 million keys a day, so most commits
pass with history before a patrol comes to them. Those of the tail, which a start needs, are looked for by each new committer.

An old tree gets its second copies from one such patrol that does not pause. Until that has ended and committed a setting, `fsck` and backups ask for an old spare only if the store shows it.

## The random test

`TestOneLostObjectLosesNoWrite` keeps a tree busy on the `hostile` store, with collections, loses or damages one object, and kills the server in the middle of writes.
A third of the time it loses the register too. Choosing the object evenly would nearly always hit a commit of history, so it chooses the kind first, and prefers the newest.
Writing it brought up two faults:

- An epoch's record has one copy. `recover` did without a missing one, but [failed on a damaged one](bugs/a-damaged-epoch-record-stopped-recover.md).
- If one copy of a fresh directory was damaged while the store still hid the other, reads would have said "corrupt". They now wait out the store's delay.

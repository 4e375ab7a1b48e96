# Erasing what is discarded

`trash empty` says "for good". But a patient's file of 4 KB, removed and discarded, was still in the bucket after four collections and an audit.
It shared a pack with 99 others, and a pack was copied only once 40% of it was dead.

A small file's bytes can be in four places.

| place | when it goes without any new rule |
|---|---|
| its commit | with the history |
| a pack of bodies | when 40% of the pack is dead, so perhaps never |
| for a file of a few bytes, every state that its directory's node has had since | likewise, and nothing records where those are |
| a copy of a pack, in a gap that its forwarding spans | likewise: a copy has at most 1,024 pieces, and kept the dead bytes between them |

My first guess was that the second row is the whole problem. With only the item's own packs rewritten, a test file of 20 bytes stayed in the older packs of nodes; with no rule it was in 6 objects.

| option | cost | verdict |
|---|---|---|
| Rewrite the packs in which the item's blocks die. | 4 MiB for each such pack | It misses the third row. |
| Rewrite every pack with a dead block after each discard. | All metadata: about 1 TB and two hours at ten billion entries, by arithmetic. Backups and disk caches then copy it all again. | People also empty the trash just to make room, so this would be daily. |
| Search dead blocks for the file's id. | It reads as much as the last option. Ids derive from the parent's, which a dead node does not name. | Not built. |
| Encrypt each file with a key of its own. | The key lies in the directory's node, which is the third row again. | Not built. |
| **The first at once, and the second with the next audit.** | The audit reads every node anyway, once a month. It rewrites only if there has been a discard since. | Chosen. |

One rule gives both: after the horizon has passed a discard, a pack that is older is copied whenever the collector finds a dead block in it. A copy is newer, so no pack is copied twice for one discard.
The audit only makes the collector look at all of them. Copies have zeros in their gaps. Spares go with their packs, and a server drops from its disk what the catalog no longer lists.

The rule waits until the queue of dying nodes is empty. Otherwise a copy could take the discarded blocks along, and would then count as clean. A name can do the same, so an audit that somebody asks for does not trust earlier rounds.

**What it does not reach:** a named version, a clone, a backup, the pieces of large files in a client's disk cache, and whatever the store itself keeps of deleted objects.

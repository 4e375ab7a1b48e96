# Format 8

Raising the format stops a cluster's writes for the upgrade, so all the changes that were planned together share one number. This is the list that was agreed before any of them was built.

Three rules keep it small.

- **Prefer a row of the catalog to a field of an entry.** A reader can ignore a table, a replay needs no new logic, and old trees need no walk. An entry's field is paid for ten billion times.
- **Log effects, and not intentions.** A new rule of the committer is expressed as existing kinds of change, so a replay of any format stays the same code.
- **A hint is no part of the format.** Whatever can be lost without harm has its own version and no row.

| need | stored as | rejected |
|---|---|---|
| The last to empty a file owns it. | Fewer states in a writer's record. The old ones are read in one place. | |
| Quotas hold beneath a restore. | Table `Q`: the paths at which quotas were set. | A count in each directory: see [the bug](bugs/a-parents-restore-brings-back-old-quotas.md). |
| Discarded bytes are [erased](erasure.md). | Three fields in the collector's row. | A row for each discarded item. |
| The cushion outlasts others' discards. | Two fields in a token's count. | Totals of the trash by token. |

Building them added these, which nobody had foreseen.

| need | stored as |
|---|---|
| A file that displaced a live writer stays unfinished while it has holes. | A writer's record with the offset of the first hole, and a bit in a save's outcome. |
| A Writer that only appends [follows an emptying](appenders-follow-an-emptying.md), but not a put. | A varint in the entry of an emptied file. |
| `resave` [must not add a Writer's appends to another's output](bugs/resave-added-a-writers-appends-to-anothers-output.md). | A flag in the record of a kept save. |
| The guard on deletes must tell a task's new file from a moved one. | A bit in the entry's journey. |
| A mount that was cut off takes its locks back. | A claim that is only a trace, and a count of those in the lease. |
| A failover does not start a dead mount's wait again. | How long the lease's holder has been silent. |

These are reserved, and are described in [format.md](../docs/design/format.md) only once they are built.

| need | to be stored as |
|---|---|
| A directory's move is announced one term ahead. | Table `A`, by keyed hash of the path, and a setting for the term. The rows of read leases then serve only subtrees. |
| A committer that edits in place, or by subtree | Nothing for the first. The second would put a record that joins its parts' commits where the root now names one commit. |
| `replicated` for a directory | The entry's *rules*, which formats 6 and 7 reserve and never set. The root's flag then means that some directory has the rule. |
| A directory's time in the trash | The same *rules*, and an item's own time of expiry. |
| A merge, after the history has expired | A name for the version of the clone, and an attribute of the clone that gives the name. |
| Nobody releases another's name. | The user and the machine in the name's row. |
| A storage class for chunks | A setting. A chunk's reference does not change. |
| Lists of what a first import reads | Hints, outside the tree. |

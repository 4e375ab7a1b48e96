# One rule for when a memo counts

## The problem

Two members of three ran, on current disks, and served nothing until an operator came. An independent test of 2802e2b1 found five ways:

1. The two survivors were both stopped cleanly, and started.
2. A member was stopped cleanly, and the holder of its final record died.
3. A third member, on a disk that took no writes, had promised a ballot in memory.
4. The others had formed a new group while a crashed member was down, or it had crashed between a promise and its group.
5. One of the two had lost power.

A [memo](memos.md) shows that a disk is as its machine left it. The one thing that it cannot show is that the member has not gone on elsewhere since.
The old rule took any later promise, and any final record, for a sign of that. Both are usually innocent, so every ordinary event voided the memo.

## The rule

**A memo counts unless the member has been admitted without it since.** An admission is a ballot that names the member, or the release of its final record. Whoever takes part notes it on its disk first, and each group hands the notes on.
A node with a memo asks a quorum, and is trusted if none of them knows of an admission after its last group. Beside a final record, one of them must be a holder that has voided it.

A stopping member now leaves its record with all that serve with it, so any that is left can void it. That mends the first four ways.

| option | verdict |
|---|---|
| Count a quorum that has promised nothing later, and not all who answer. | It mends only the third way. |
| Void the record at any holder that answers, and then believe the memo. | Unsafe. The holder may have given the record out and restarted (`-DRELEASE_UNNOTED`). This was the plan. |
| Leave no final record if the memo will outlast the stop. | A process cannot know whether its machine is about to restart. |
| Let the survivor say which incarnations were in its groups. | It may have promised a ballot and missed the group. So the note goes with the promise. |
| Note admissions, but do not hand them on. | A witness that loses its disk and rejoins would know nothing (`-DNO_MERGE`). |

A ballot that admits a node voids its memo even if no group follows. So a coordinator waits up to three roll calls for a node whose memo it can see to be good, and a node with a memo does not reclaim its record.

After a change of members the old ones hear of no admission. So the quorum is of the newest members and of any successors, as for a group, and has one of the newest group in it.
At first a promise for a change voided every memo, which left a crash during the replacement of a dead member stuck. This part is argued and simulated, and is not in the model.

A node of an earlier release notes nothing, so each of its ballots counts as admitting anybody, which is the old rule. Nor does its word as a holder count, since it may have dropped a note. Nothing in the bucket has changed.

## What safety forbids

In each story the survivor sees exactly what it would see if the disk were current. The model finds each.

**A power cut while one member is gone** (`-DSURVIVOR_VOUCHES`). A and B save a write that C has yet to get. A goes. B comes back from a snapshot, with just the log that C has. If C's agreement were enough, the write would be lost.
It does not help that C has long seen A as dead: C may have been paused while A came back and wrote with B. To forbid that return is to bring back the fourth way.
Only the bucket could tell, and that rests on the store's delay, which no vote may.

**A clean stop, after which the member loses both its memo and a holder** (`-DRECLAIM_FROM_ONE`). If one holder were enough to reclaim the record, and the other enough to void it, both could happen.
So it is one or the other. Before, the record needed one chosen holder, and a death of the other member was survived with or without a restart of the machine. Now either death is survived, but only without one.
That is the price: half of the deaths during another member's reboot used to need no operator, and now all do.
So does a holder's disk that fails or hangs then, since the release must be noted; that used to cost nothing. A member that was already down before the stop costs nothing, as before.

**A clean stop whose holders have all gone** (`-DVOID_ANYWHERE`). C is down, B stops and leaves its record with A, and A dies. To B's memo and C, that looks the same as B having reclaimed the record elsewhere and written with A.

## Checked

| `model/register.pml`, 3 nodes | states |
|---|---|
| `-DMEMO -DBALLOTS=2` | 8.0 million |
| `-DMEMO -DRETIRE -DBALLOTS=1` | 0.5 million |
| `-DMEMO -DRETIRE -DBALLOTS=2 -DSHORT` | 6.0 million |

Five members and changes of members rest on the argument and on `TestSimulationWithMoves`, in which members go on elsewhere and come back to what they left.

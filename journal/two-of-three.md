# Two members of three

## The problem

The register never trusts the disk of a node that has restarted ([register.md](register.md)). That was safe, and it made three
ordinary events into outages that lasted until somebody mended the cause:

1. The link between A and B is cut, and C, which reaches both, restarts.
2. One member is dead, and another is restarted on purpose, as for an upgrade.
3. The power fails, and one machine of three does not come back.

## A cut link

A and B both still served in the old group, so C saw a quorum and left the election to them. They could not hear each other. A group
that has had no leader for four election timeouts now says so, and no longer counts as able to elect. C then forms a new group and
leads it. Forming a group is always safe, so this changes only when it is tried.

## A clean stop

These options were argued, and only the last was built.

| option | why not, or why |
|---|---|
| Write "stopped cleanly" on the node's own disk. | A backup taken while the node was stopped has the mark too, and that is when backups are taken. |
| Commit "B has stopped" in the Raft log. | A and C both learn it. B can use it with C, acknowledge writes, return with an old disk, and use it again with A. |
| Leave the last state with every other member. | The same: each copy can be used once. |
| Leave it with just enough members to make a quorum with B, and take it back from all of them. | Any two uses meet at a holder, and so does any group that is formed without B's record. Chosen. |

The record that is left is the whole of what the disk holds, a few hundred bytes. So the node may come back with an old or an empty disk.

Holders keep it in memory only. On their disks it would need the very trust that it stands in for. So if the holder crashes meanwhile,
or both survivors are stopped at once, that is the next case.

## A crash

Nobody can know that the crashed member's disk is not old, so an operator says so: `coppice member vouch`. It takes the servers' keys,
since tokens are checked against the catalog, which cannot be read without a root.

A wrong guess: that after a power cut it is enough to vouch for one of the two disks. The last write may be on the other disk and
the dead one alone. Both need the word, and `status` names them.

## Evidence

- `model/register.pml` with `-DRETIRE`: 3 nodes (0.7 million states) and, once by hand, 4 nodes (15 million), each with 2 ballots. A holder
  that keeps the record after promising, and one that gives it twice, are both rejected. The same two changes to the code each fail a test.
- `TestSimulationWithCleanStops`: 300 schedules, no failure.
- Real processes on one busy machine, the `hostile` store, one member killed. Four clean restarts in a row, from the start of the
  process to the first acknowledged write: 0.17, 0.54, **8.4** and 0.18 s. The slow one came half a second after the other survivor had
  restarted too. Probably neither had the newest objects in memory then, and the store hides those for up to 10 s; see [three-stalls.md](three-stalls.md).
  After both were killed, the first write came 2.3 s after `member vouch`.
- Three separate machines under 16 writers, with TLS. Two lost power and the third was destroyed, within a second. `status` named the
  command. The first write came 7.4 s after it, and all 1,696 acknowledged files read back whole. One run.
- `.ci/operations` carries out the procedure as it is written.
- The cut link is shown in simulated time only: within 5 s, whichever link is cut.

## Left

One cut link once stopped writes for 6.7 s on overloaded cores. [Late messages do that](three-stalls.md), with or without a cut link.

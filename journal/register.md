# The register: Raft that never resumes from a disk

## The problem

Raft assumes that a disk never goes back in time, and a node cannot tell that its own has. Two of three
acknowledge a write; one returns from an older disk while the other is down; it and the third are a
majority, and the write is gone. The model checker Spin finds that in 828 states (`-DTRUST_OLD_DISK`).

## Options

**Two protocols**, the starting design: rejoin a running quorum under a new Raft id, as a learner, and
otherwise make a balloted cold start. Not built, so there are no numbers. On paper a rejoin is three
configuration changes, a restart can fall between any two, and a cold start has to read whatever
half-made configuration it finds, while racing the rejoin. That looked like too many cases to model.

**One protocol** (4cd07e0), chosen. A *group* is one Raft instance, in memory, among a fixed set of running
processes; one that restarts counts as a new process. Any restart or change of members forms a new group by ballot: promise, confirm, install. Rejoin,
cold start, init and membership then differ only in whose answers suffice (`roll.covers`): two of three
that never restarted, or else all three; three of five, or else four. The expected price was that a rejoin
stops the group for two disk writes. It does, and that does not show between swaps 10 ms apart (below).
The leader holds requests meanwhile, so none fails and the leader does not change.

What follows from it:

- The disk holds no log, only the last promise and the state at the log's end. The file is two 4 KiB slots
  for ever, and a swap is one `fdatasync` on each node. bbolt was not needed.
- Terms and votes are never written. Only acknowledgements wait for the disk, so with two disks of three
  stalled the leader stays and reads go on (`TestStalledDisksHoldUpOnlyWrites`).
- A change of members first commits the list of successors, which freezes the value. Changing them in the
  ballot alone fails on paper: two attempts from one group can leave two majorities that do not meet.

## Measured

Three processes on one 32-core machine that was busy with other work (load 20 to 35), at 20e9bd0. The
longest wait between acknowledged swaps, sent 10 ms apart from outside, over 20 trials
(`go test ./internal/register/loopbacktest -run xxx -bench Gap -benchtime 20x`):

| | median | worst |
|---|---|---|
| no trouble | 19 ms | 27 ms |
| a follower restarts and rejoins | 17 ms | 24 ms |
| the leader is killed | 27 ms | 47 ms |
| the leader is paused | 455 ms | 506 ms |
| the same, with Raft's random timeout alone (cf5273a) | 548 ms | 751 ms |
| all three are killed and started again | 29 ms | 147 ms |

One caller, mean, three nodes in one process over loopback (`-bench 'Read|Swap'`, at cf5273a; the second
column at f4b9f53, with the machine busier still):

| | alone | beside 80 MB/s of synced writes |
|---|---|---|
| read on the leader | 0.28 ms | 0.33 ms |
| read on a follower | 0.55 ms | 0.72 ms |
| read through a `Remote` | 0.87 ms | 1.25 ms |
| swap | 0.81 ms | 1.14 ms |

With 24 spinning goroutines in the three processes, all on two cores (`REGISTER_BUSY=8`, f4b9f53), swaps
were half a second apart and the leader did not change in 20 trials.

## Checked

- `model/check.sh`, 17 s: 3 nodes with 3 racing ballots (3.1 million states) and 5 with 2 (5.1 million).
  Six broken variants are rejected. It covers safety only, and not changes of members.
- `TestSimulation`: real nodes, 60 seeded faults a schedule, changes of members among them; then recovery
  within two simulated seconds, and porcupine. 2,000 schedules at 20e9bd0, no failure. Of 100 schedules, 67
  catch `vote-from-old-disk` and 42 catch `read-when-deposed`. A seed repeats the random choices but not Go's
  scheduling, so a failure may take several runs to repeat.

## Wrong guesses

- *One round of promises is enough.* A node can promise, restart on an old disk, and serve a lower ballot,
  all before the last promise is given. Hence the second question (`-DSKIP_CONFIRM`).
- *Random faults will find an old disk's vote.* They did in 2 schedules of 100, until the simulation was
  taught to line the faults up.
- *A node that does not answer in 360 ms is away.* On overloaded cores none did, and no group ever formed.
  The limit now follows each node's recent answers (`TestNodesThatAreSlowToAnswerStillFormAGroup`).
- *Any later acknowledgement covers an earlier one.* Raft also sends an empty one to a deposed leader, which
  could displace the new leader's own (`TestAnswerToADeposedLeaderDisplacesNoAcknowledgement`).
- *Init can know its register by its value.* The first committer swaps at once
  (`TestInitSucceedsThoughTheValueMovesOnAtOnce`).
- *A model may restart any node at any step.* It passed 29 million states unfinished. Sorting the nodes, and
  restarting one only where that can matter, made it fit.

## Limits

- One member at a time may lose writes; it is whole again once `Status` says that it votes. Two *old* disks
  at once can lose a write unnoticed. Two *empty* disks of three make the register wait for `recover`.
- With one of three down, a restart of either other waits for it. That is the price of not trusting a disk.
- A member is known by its address, and must come back at the same one.
- A register of one node has to believe its disk.

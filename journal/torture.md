# Checking ten million writes

**The problem.** Every answer of a run under faults must be checked, at 20,000 operations a second, for an
hour. Porcupine, a linearizability checker, cannot do that alone: its search grows with the calls that overlap, and there are 4,000 clients.
A checker that keeps a whole run in memory cannot either.

**What was chosen.**

- *Rounds.* The load is many short rounds, each with a directory of its own, 3 to 8 clients on different
  servers, and a few hundred operations. A round is checked when it ends, and dropped. The wide load is just
  more rounds, so it is checked as fully as the contended one. At most 128 rounds' remains are kept for the
  audit; others are audited early and deleted, which also feeds the collector.
- *Real time is one number.* Each call notes the newest version that anyone, in any round, had been told.
  A write must land after it, and a linearizable read not before it.
- *Replay.* Answers carry versions, so only the order within one version is open, and where a write of unknown
  outcome landed. A depth-first search over those replays the history on a plain immutable tree that shares no
  code with the servers. Every outcome, entry, stamp, listing and watch event must match.
- *Porcupine too*, on the contended rounds that restore nothing, from the times alone. It cannot judge a guard,
  which is a matter of versions. Both searches are bounded by steps, not by time, and to run out is to fail.
- *Faults from outside.* Partitions are proxies that hold bytes back, and clients still reach both sides. A full
  disk is the kernel's limit on file size, so it tears writes. Clocks are moved in a hidden command,
  `coppice torture serve`, which is `serve` with its own clock and dialer; `serve` has no such flag.

**When porcupine gave up.** It keeps, for writes of unknown outcome, the set of all states that they could have led to. About
one run in a few thousand of schedule 210431 leaves eight of them open at once, and that took over a million steps. We tried:

- *One outcome for each* (c75393e): it lands if its turn comes before a deadline, which is an operation too. That gives the
  same verdicts, and decided such a history in 15,476 steps. But it gave up on another, which the old search decided in 57.
- *The replay's order first* (780d598), which we kept. Each operation is narrowed to one instant of its own time, and each doubt to one
  of its outcomes, so a wrong order can only fail, and then the whole search runs. Such a history took 88 steps. Of 17,489
  histories spoiled at random, the whole search refused 3,957, and the narrowed one passed none of those.

**Not built.** Asking the server for a write's place within its commit, or reading that from a watch, would end
the search, but the checker would then believe the thing it checks, and a watch expires with the history.

**What failed.**

- The first checker did not finish a 30 s run in 45 s more (ad0f70c). A write of unknown outcome may land in any
  later version, the wide rounds seldom list, and so the guesses of many such writes multiplied. Now the client
  follows one with an empty write, after which it cannot land, and a listing (681817d); the same runs settled
  and were audited in 8 to 11 s. That an abandoned write cannot land after its client's next one is more than
  the guarantees promise. The servers do keep to it, and the checker holds them to it.
- The first violation was the load's own mistake: a new client's lagging read may rightly miss a directory
  that another has just made. Clients now look once before they race.
- A round waited for all its clients, so a few on a dead server stopped a whole series of rounds. They now share the
  round's actions, and the next round starts without the stragglers (f6da9bc).
- A server that torture starts inherits any file that it has open on a mount, and its exec then waits for that file
  to be saved, perhaps by that very server. No process is started while the race holds one open.
- The planted "skip the re-check" only dropped a few preconditions, and was missed in 25 faults. It now keeps
  the verdict from the lost swing's tree. The bug is easier to catch for it; the checker is no better.

**What the runs found** is in [bugs.md](bugs.md): no wrong answer from a server, but a mount that passed off a failed
read as an empty file, a collector that starved, and a server that would not start.

## The planted bugs

`.ci/planted` runs the ordinary load and checks against each, with the faults that bring it out. One run,
on a busy machine:

| bug | faults | the rule that it broke | caught after |
|---|---|---|---|
| answer before the swing | partitions | real time | 8 s |
| answer a refusal early | partitions | real time | 8 s |
| skip the re-check on rebase | two committers | read | 31 s |
| skip the cycle check | none | cycle | 8 s |
| drop the delete guard | none | guard | 7 s |
| apply a retry twice | lost answers | trash | 7 s |
| collect without regard to pins | none, on the calm store | audit | 82 s |
| vote from an old disk | an old disk in a bare quorum | real time | 19 s |
| read from a deposed leader | partitions | real time | 13 s |
| take a 404 for empty | kills, 404s for a minute | hold | 17 s |

A pin that the collector ignored shows as a version that is never readable again, not as a wrong answer, so it
takes the longest. `TestAReleaseBuildHasNoPlantedBugs` shows that an ordinary build cannot switch one on.

## A long run

    go build -o bin/ ./cmd/...    # with coppice-s3 beside it, S3 clients race too
    seq 1 16  | xargs -P 4 -I{} bin/coppice torture --json --duration 160s --rate 4000 --seed {}
    seq 17 24 | xargs -P 2 -I{} bin/coppice torture --json --duration 180s --rate 20000 --seed {}

One such run at 20,000 (seed 102, 5 servers, on a machine with other work) answered 2,574,446 operations in 181 s
under 83 faults, of which 1,643,854 were acknowledged writes. The load and checker peaked at 0.9 GB.

## Limits

- A seed fixes settings, faults and random choices, not the interleaving. For a failure that repeats, see the simulation.
- On the hostile store, with a fault every 2 s, few collections finish: from 0 to 11 in 150 s. Each waits 10 s to
  see its copies, and its server is often killed meanwhile. They do delete. `--store calm` finished 2 to 22 in 90 s.
- When every server loses its memory during the minute of 404s, nothing is answered until that minute ends. That is
  as designed, and most of a run's `silent_seconds`. So `--rate` is what is offered, and the mean is lower.
- Early expiry is checked only where no clock jumps: on seeds that 3 divides. Seeds that 7 divides have two
  committers throughout. Even seeds have 5 servers.
- `diff`, reads by time, references and byte quotas are not in the load.

## The long runs

At e9dce62, on 28 virtual machines of 8 cores: seeds 1 to 16 with `--duration 160s --rate 4000`, and 17 to 28 with `--duration 180s --rate 20000`,
half of them on 5 nodes. That is 79 minutes, 2,127 faults, 54 million operations and 33.5 million acknowledged writes, with 12,505 races through
mounts and 19,858 through S3, and no violation. The same seeds had failed twice at 796ff5e; see [bugs.md](bugs.md).

At c95e087 those 28 seeds passed again (2,126 faults, 34 million acknowledged writes). So did 16 new ones, 9401 to 9416, with `--duration 240s`: six at `--rate 20000`
and ten at `--rate 4000`, five of those with `--fanout 4`. That is 64 minutes, 1,763 faults and 26.7 million acknowledged writes. The simulation passed seeds 200,001 to
300,000, and 900,001 to 920,000 with `-fanout 4`. It was the fifth such round, with fixes between: three of the first four had one failure each, all in [bugs.md](bugs.md).

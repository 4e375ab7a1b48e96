# Trusting a disk after a crash, and restarting all servers

## The problem

Three faults, each of them about what a start may believe:

1. With one member of three gone, a crash of another's process stopped everything until an operator vouched for its disk ([two-of-three.md](two-of-three.md)).
2. A restart of all servers took 7 to 10 s on the hostile store, and 0.5 s with its hiding turned off. Nobody had the last commits in memory.
3. Members on old disks [served the old tree](bugs/guard-misses-a-branch-in-the-parents-epoch.md) if the store still hid the later commits.

The remedy for the third is to wait out the store's delay, which would make the second worse. So a start has to know when its disks need no such check, and that is the first.

## What shows that a disk is current

Only the last was built. The model tried those that name a flag.

| option | verdict |
|---|---|
| The boot id, on the disk. | A directory can be restored without a reboot (`-DBOOT_ID`). |
| A counter in the machine's memory. | Two copies of a directory can reach one count with different records. |
| The hash of the record in a tmpfs, believed by itself. | The member runs elsewhere for a while, as in a container, and comes back to the disk and the hash that it left. They match (`-DMEMO_UNASKED`). |
| The same, if a quorum has promised nothing beyond this node's last *promise*. | Elsewhere, with an empty disk, the member can give that same promise again, and join that group (`-DMEMO_BY_PROMISE`). |
| The same, if a quorum has promised nothing beyond this node's last *group*. | Chosen. We call the hash a *memo*. |

The fourth was the design, with a proof on paper. Spin broke it in 28 steps, before any test had run.

The question to the others costs no message: the roll call already has their promises. It works because a member that starts without a memo counts only once every quorum has a node that has promised with it.
The two other ways to be trusted escape that. So a memo does not count beside a final record (`-DMEMO_OF_RETIRED`), and whoever vouches for a member that has moved must first restart the old machine, or delete the data there (`-DVOUCH_ELSEWHERE`).
No code can check the latter: to the member that was left behind and a laggard, it looks just like a crash with one member gone.

A busy member spends much of its time in `fdatasync`, and a crash there leaves either record. So the memo names both during a save, and only the new one before the answer.

**The file** is named by the register and the member's address, and not by the data directory, so a copy of that replaces its original's memo.
A backup of the whole machine may include the tmpfs. So the file holds its own inode and the time of its writing, which must be within 100 ms of its `ctime`. Time can only add doubt there.
System V memory and the kernel's keyring are in no backup, but systemd removes the one with `RemoveIPC`, and containers are commonly denied the other. They were not tried.

**A virtual machine that is resumed with its memory** is assumed not to happen. It brings back the running process too, which no disk or memo could guard against.

## When a start waits for the store

A group *rests on disks* if some quorum has no member that is trusted, other than by an operator, or that has a matching memo of the newest group.
Each server then stores eight probes, waits until all show and a quarter as long again, and looks in the bucket a second time.

- Each key is asked for before it is stored, since a store may hide it longest then, as it may a commit.
- The quarter covers an object that comes and goes. `recover` doubles the time, which would make 20 s of the hostile store's 10.
- The doubt is part of the register's state, until a swap names its lineage as checked. In a server's memory, a crash during the wait would have ended it, since the member has a good memo by then. Tied to the lineage alone, it would have made every later start of any server wait.
- Any swap was at first to end the doubt. But `relocate` and `upgrade` swing the root without a look.
- A start with memos still makes the first look, as every start did before.

## The last commits

| option | verdict |
|---|---|
| Carry them in the register, as `replicated` does. | Every swing would sync them, and 4 MiB is too little for 10 s at peak. |
| Put them in the disk cache. | That is a synced file for each pack, 67 a second, beside the register's syncs. |
| Keep them in the tmpfs. | Hundreds of MiB that the kernel cannot take back. |
| Append them to a file that is never synced, and removed after 20 s. | Chosen (`storage/spill`). After a power cut the start waits for the store in any case. |

A server does that only once it has seen the store hide a commit.

## Measured

Three servers with TLS on the hostile store, under 1,400 operations a second through mounts and the SDK. All shared three cores of a busy machine, and old and new ran alternately.
Every run read its files back and found no violation. The figure is the longest gap in the SDK's writes.

| fault | b2cf8374 | with memos |
|---|---|---|
| All servers are killed and started. | 8.9, 9.1 and 4.2 s | 0.53, 0.64 and 0.54 s; one mount waited 1.8 s once |
| One member is silent, and another is killed and started. | until an operator comes | 3.0 and 3.2 s |

After a power cut of all three, the first write comes after 13.1 and 13.4 s on an idle cluster, and 13.5 s under the outside check's load.
An idle cluster that was killed just after its first write took 3.3 s once, though it had its memos. The cause was not found.

Those 3 s are probably three roll calls, each of which waits twice as long for the silent member. That was left.

A write of the memo takes 0.70 to 0.77 µs, and a save makes two. A swap on loopback took 257 to 319 µs without memos and 245 to 348 µs with them, in four alternate runs, so that is below the noise.
Under the load above the three servers used 1.06 to 1.18 cores before, and 1.06 to 1.19 with memos and the file of packs. That file's cost at peak load was not measured.

## Checked

`model/register.pml` with `-DMEMO`: 3 nodes and 2 ballots have 3.3 million states, and with `-DRETIRE` too, run once by hand, 25.9 million. Four nodes did not fit in 4 GiB, so five members rest on the argument and on `TestSimulationWithMemos`.

## Left

- A crash between a promise and the group that follows it leaves a memo that is not borne out. With a member gone, that needs an operator.
- So does a clean stop whose final record is lost with its holder's process.
- In a tree of an older format servers store nothing, so they make no probe and do not wait.
- If most members come back at once to memos and disks that they had left behind, the start does not wait, and only the first look guards it.

# A hung mount kept every task on the machine from ending

**How it showed.** While any Coppice mount was hung or had no servers, `coppice run` waited 20 s, published, and never exited.
A task also kept mounts alive that had been unmounted, so their processes did not end. Beside the tests of tasks, those of the mount hung.

**Cause.** The supervisor asked each mount what it shows, and the mount asked a server. Once a FUSE server has read a request, the kernel waits for
the answer through any signal, so that thread outlived the process and nobody could reap it. And a new mount namespace has a copy of every mount,
which an unmount reaches only where mounts are shared.

**Fix.**

- A mount answers from memory, with the Ref of its root. The task follows that through its own connection.
- A process of its own asks, outside the namespace and with none of the task's descriptors. Nobody waits for its end.
- A mount that is silent for 5 s is covered by a dead one. It may be of the same tree, and a command that wrote there would go around its commit.
- The supervisor watches the machine's table of mounts, and unmounts each copy whose original has gone.

Unmounting all other Coppice mounts at the start was rejected: a task could not then read another tree, or a mount of a named version.
So was naming the tree in the table of mounts: the only free field is the source, which mount(8) compares with fstab.

**Test.** `workspace.TestAHungMountIsSealedAndHoldsNoTask`, `TestAMountWithoutServersHoldsNoTask` and `TestAMountEndsWhileATaskRuns`.
`.ci/apart` keeps the scripts that run tasks away from other tests' mounts.

**Cost.** One more process at the start, if the machine has a Coppice mount. A user namespace may not unmount what it has inherited,
so where mounts are not shared, a task without root still holds them until it ends.

# A program with a Unix socket can leave a closed file unfinished (open)

**How it shows.** A program that has a Unix socket closes its output, and the mount is killed straight after. The file has all its bytes, but stays unfinished until `coppice finish`.

**Cause.** The file may have been sent through the socket. If some process cannot be looked at, as on any mount that is not root's, or a socket holds any descriptor,
the mount cannot prove that the close is the last. An `io_uring` leaves the same doubt, and so does a look at some process that is stuck for a second. It leaves the finish to the release, which `close` does not wait for.
If the file had been removed, a `trash restore` between the two brings back its bytes as unfinished, and the whole item stays in the trash.

**Test.** `mount.TestTheLastCloseOfAProgramWithAUnixSocketFinishesItsFile`, which is expected to fail. It uses a descriptor in a socket, since which processes can be read depends on the machine.

**The counter-example.** Two programs make a socket pair, write a header, send one descriptor and close the file. One has sent its standard error, and the other the file.
On Linux 7.3 their `fd`, `fdinfo` and `maps` tell the same: `scm_fds: 1`. The first's file is whole, and the second's is a part. The mount has to choose, and calls both unfinished.

**What was tried.** Finishing when in doubt was [the first design](../last-close.md), and let parts pass for whole. Asking the kernel for each socket's peer would narrow the doubt, and has not been tried.

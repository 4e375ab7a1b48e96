# A program with a Unix socket can leave a closed file unfinished (open)

**How it shows.** A program that has a Unix socket closes its output, and the mount is killed straight after. The file has all its bytes, but stays unfinished until `coppice finish`.

**Cause.** The file may have been sent through the socket. If some process cannot be looked at, as on any mount that is not root's, or a socket holds any descriptor,
the mount cannot prove that the close is the last. It leaves the finish to the release, which `close` does not wait for.

**Test.** `mount.TestTheLastCloseOfAProgramWithAUnixSocketFinishesItsFile`, which is expected to fail. It uses a descriptor in a socket, since which processes can be read depends on the machine.

**What was tried.** Finishing when in doubt was [the first design](../last-close.md), and let parts pass for whole. Asking the kernel for each socket's peer would narrow the doubt, and has not been tried.

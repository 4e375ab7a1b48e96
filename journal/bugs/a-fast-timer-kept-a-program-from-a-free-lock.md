# A fast timer kept a program from a lock that was free

**How it showed.** In review. A program had `SIGALRM` every 2 ms, with `SA_RESTART`, and called `fcntl` with `F_SETLKW` on a file that nobody else used. It did not finish ten turns in 40 s.

**Cause.** Each signal ended the request before its commit had been answered. The mount took the request back, and Linux began it again. Any timer that is faster than a commit does that.

**Fix.** The mount first asks without waiting, and a signal ends that only after 1 s. If another is in the way it then waits, and a signal ends that at once.

**Test.** `TestASignalDoesNotKeepAProgramFromALockThatIsFree`.

**Cost.** A request that has to wait makes one more commit before it joins the queue. One that does not is spared a read. In an outage, a signal can take 1 s longer to end a call.
A program whose waits are all interrupted keeps no place in the queue, so it gets the lock only when it finds that free.

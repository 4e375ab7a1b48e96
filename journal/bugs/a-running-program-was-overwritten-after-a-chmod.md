# A running program was overwritten after a `chmod` elsewhere

**Found by** an independent test of 2802e2b1, of the mount.

**How it showed.** After a `chmod` or `touch` from another machine, `cp new tool` gave no `ETXTBSY`, and the running jobs died of `SIGSEGV`.

**Cause.** Other attributes make a second node, which Linux does not know to be running. Its writer was then shown through every open node of those bytes.

**Mend.** A node that is being run never shows the mount's writes, so the copy succeeds as it would from another machine. `ETXTBSY` was not chosen: the mount hears of a program's end a moment late, and would refuse a copy that follows it.

**Test.** `mount.TestARunningProgramKeepsItsBytesAfterAChmodElsewhere`.

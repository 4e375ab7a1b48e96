# A copy from a mount made an unfinished file whole

**Found by** an independent test of the clients.

**How it showed.** `coppice sync` or `put` of a directory in a mount stored a dead job's part as a whole file, and exited 0.

**Cause.** They took the mount for a local disk, and so looked only for writers on this machine.

**Fix.** A mount gives an unfinished file an attribute that it never lists. Every upload of a local file asks for that, before it reads and after.

**Test.** `routestest.TestAnUnfinishedFileOfAMountIsNotCopiedAsWhole`.

**Cost.** Two system calls for each file, which on a mount are two requests to a server.

# A later close forgot that the file had been sent to another process

**How it showed.** A program sent its output over a Unix socket to an older process, and closed it. The file stayed unfinished, rightly. Then the receiver ran a child,
whose copy of the descriptor was closed, and the part passed for the whole.

**Cause.** Each close decided afresh whether to search the older processes, by the sockets that it met. By then the sender had ended.

**Fix.** Once a search has met a socket, every later one for that file looks at all processes.

**Test.** `TestAFileThatMayHaveBeenSentIsLookedForAtEveryLaterClose`.

**Left open.** A sender that ends, or closes its socket, before its first close of the file: `TestAHolderOfWhichProcGivesNoSignKeepsItsFileUnfinished`.
Searching every process at every close was [measured](../last-close.md#which-close-is-the-last), and adds more to each file than its commit takes.

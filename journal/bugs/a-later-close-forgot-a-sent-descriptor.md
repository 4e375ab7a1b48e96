# A later close forgot that the file had been sent to another process

**How it showed.** A program sent its output over a Unix socket to an older process, and closed it. The file stayed unfinished, rightly. Then the receiver ran a child,
whose copy of the descriptor was closed, and the part passed for the whole.

**Cause.** Each close decided afresh whether to search the older processes, by the sockets that it met. By then the sender had ended.

A sender that had no socket left at its first close was missed for the same reason. Loop devices and rings were not looked for at all.

**Fix.** Every search looks at all processes, and at what waits in their sockets. Once one has met a socket of the writer's, a process that cannot be looked at puts every later close in doubt.
So does a loop device with a file of that name, and an `io_uring` in a process that has used the file.

A socket of an older process that held as many descriptors at the open leaves no doubt (`mount/queues.go`), or one that a program leaves there for good would affect every close.
That is a guess: the receiver may have taken one meanwhile, and been sent the file. So it is not made once the writer has been seen with a socket.

**Test.** `TestADescriptorThatWasWaitingBeforeTheOpenLeavesNoDoubt`, `TestAFileThatMayHaveBeenSentIsLookedForAtEveryLaterClose`, `TestAFileThatWasSentThroughASocketThatHasGoneStaysUnfinished`, `TestAFileThatALoopDeviceHoldsStaysUnfinished` and `TestAFileThatARingHoldsStaysUnfinished`.

**Cost.** On a busy machine a small file takes [two to three times as long](../last-close.md#what-it-costs). A mount searches once as it starts. More closes are [in doubt](a-unix-socket-leaves-a-closed-file-unfinished.md).

**Left open.** A holder of which nothing gives a sign, such as a ring with no descriptor: `TestAHolderOfWhichProcGivesNoSignKeepsItsFileUnfinished` is expected to fail.
Its program looks like any other, so the only cure is to finish no file at its close. That was [tried](../last-close.md#if-only-the-release-finished), and breaks the promise of a last close for every program.

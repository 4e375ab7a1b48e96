# A later close forgot that the file had been sent to another process

**How it showed.** A program sent its output over a Unix socket to an older process, and closed it. The file stayed unfinished, rightly. Then the receiver ran a child,
whose copy of the descriptor was closed, and the part passed for the whole.

**Cause.** Each close decided afresh whether to search the older processes, by the sockets that it met. By then the sender had ended.

Loop devices and rings were not looked for at all.

**Fix.** Once a search has met a socket, every later one for that file looks at all processes.
A loop device with a file of that name puts a close in doubt, and so does an `io_uring` in a process that has used the file.

**Test.** `TestAFileThatMayHaveBeenSentIsLookedForAtEveryLaterClose`, `TestAFileThatALoopDeviceHoldsStaysUnfinished` and `TestAFileThatARingHoldsStaysUnfinished`.

**Tried and undone.** A sender that has no socket left at its first close is still missed: `TestAFileThatWasSentThroughASocketThatHasGoneStaysUnfinished` is expected to fail.
Searching every process at every close found it. But Linux does not say which descriptor waits in a socket, so any program on the machine could then put every close in doubt,
even after sockets that had not changed since the open were passed over. `TestADescriptorInAStrangersSocketLeavesNoCloseInDoubt` shows the same in `/proc` as the test above, and needs the opposite answer.
With that search, on a busy machine, five ordinary jobs whose outputs were removed ended with only an unfinished item in the trash, until the release came. And a small file took [two to three times as long](../last-close.md#what-it-costs).

**Left open.** That sender, and a holder of which nothing gives a sign, such as a ring with no descriptor: `TestAHolderOfWhichProcGivesNoSignKeepsItsFileUnfinished` is expected to fail.
Its program looks like any other, so the only cure is to finish no file at its close. That was [tried](../last-close.md#if-only-the-release-finished), and breaks the promise of a last close for every program.

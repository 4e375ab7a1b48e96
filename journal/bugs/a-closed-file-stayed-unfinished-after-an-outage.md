# A file that had been closed without an error was unfinished just after an outage

**How it showed.** In the outside check, a job ended with exit 0, and a pin that was taken afterwards had all its bytes, as an unfinished file.
That lasted up to 14 s (seed 8201 in `servers`, seed 6101 in `stalls` and `recover`).

**Causes.** Asking the holder rests on a chain: the writer is live, so its mount is asked; the question arrives; the finish is under way, so the answer waits for it. An outage broke each link.

1. On a mount with `--timeout` the finish timed out, though no program waited for it. It became a kept save, which neither a question nor the mount's next write waited for.
2. A question belonged to the mount's read lease. That lapses after 4 s and the writer stays live for 8, and meanwhile the question was dropped at once.
3. The 10 s for an answer ran while nobody could commit.
4. A close succeeded though its writer was dead: when no server answered, and also when the close's own save was the first to learn that the lease had ended.

**What did not work.** Three patches: a mount that was asked sent its kept finishes, it held its lease while it owed one, and a close revived a writer that was known to be dead.
All accepted that a finish may time out, and none touched the causes 2 and 3. They are gone.

**Fix.** One rule for each link.

- A close succeeds only if its writer is live (`keepLive`). That costs no request if a server has heard from the mount in the last 4 s.
- Questions wait in an inbox for each client, and only time in which the mount could have answered counts (`engine/leases/ask.go`).
- What a RELEASE leaves to do ignores the timeout, unless it has unsaved bytes, which should reach the spool. Programs that wait for it time out instead (`outwait`). That mends the same hole for a `flock`.

Sending the finish again after each timeout would have been simpler. But between two tries the mount's next write could overtake it.
The new test then failed once in 25 for just that reason: the lease had ended, so the finish was refused as fenced and sent again. A finish now has a fence only while a lock is held.

**The price.** With `--timeout`, a close that meets a long outage now fails with `ETIMEDOUT` even if all its bytes were saved. The mount cannot tell an outage from being cut off, and in that case nobody would ask it.
Whoever meets a dead mount's open file waits up to 4 s for as long as its writer is live, and not only during the first 4 s.

**Tests.** `leases.TestOnlyTimeInWhichAHolderCouldAnswerCountsAgainstIt`, in simulated time; `mount.TestAFinishOutlastsTheTimeoutAndThoseWhoWaitForItDoNot`,
`TestACloseMakesADeadWriterLiveAgainSoThatItsMountIsAsked`, and the load `jobs`.

# `recover` and `backup restore` could not finish the register that they had begun

**How it showed.** The command was cut off when one member of three had the new root. Run again, as its help said, it exited with 4 and asked for empty disks.

**Cause.** Any record on a member counted as a register. And each run makes a root of its own, which the first member would have refused.

**Fix.** If no member has ever been in a group, the command goes on with the root that they have. A restore does so if that root is of the same backup and place.
A recovery leaves no second marker, which would stop that very register. It reads the log again, and requires that the root follows its end, and that no later recovery has marked its era.
At first it compared only numbers. It then reported success for a root that followed another commit than the one it had found, or whose own commit was lost.
Now `Plan.Admits` reads that commit and compares its parent's hash. If the root's top block has been lost, the earlier run must have rebuilt it.

**Test.** `cli.TestARecoveryThatHasFoundedOneMemberCanBeRunAgain`, `TestARestoreThatHasFoundedOneMemberCanBeRunAgain` and `TestARecoveryDoesNotFinishARegisterThatIsOutOfDate`, and `recovery.TestAnEarlierRootIsAdmittedOnlyIfItHasRebuiltWhatIsLost`.

**Cost.** Members that are refused for such a root are refused only after `recover` has waited for the log.

**Limits.** If the register has started meanwhile, the work is done, and the command still exits with 4. Its help says to look at `coppice status` first.

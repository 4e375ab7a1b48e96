# A writer that had just been reaped passed for alive

**Found by** CI, as a chance failure of `TestWhatAKilledWriterLeavesNeverPassesForWhole` under the race detector on a busy machine.

**How it showed.** The output of a killed writer was published as whole.

**Cause.** A look lists a process's descriptors, and trusts the list unless the process is dying. It first asked whether the process was there, and then `isDying`.
That reads `/proc` three times, and took the empty answers for a process that was gone to mean "no signal, and not exiting".
So a writer that closed its files before the listing, and was reaped between the two questions, was noted as alive with nothing open.
The test kills its writer just as a look begins, and so aims at that moment.

**How it was found.** Reading the code had given only guesses. 216 runs of the rows, starved of CPU, all passed, and so did tasks with 60 victims each.
A build that logged each file that a look forgot, and did not pause between looks, failed once in about 230 rows, and its log had that very step.

**Fix.** A process that is gone counts as dying. In a loop of looks beside a kill at a random moment, 163 of 4,536 writers lost their files before, and 0 of 5,493 after.

**Test.** `workspace.TestAProcessThatHasBeenReapedDoesNotPassForAlive`.

**Cost.** None.

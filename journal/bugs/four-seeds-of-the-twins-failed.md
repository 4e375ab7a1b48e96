# Four seeds of the twins failed

**Found by** `go test ./internal/lab/twins -seed 771000 -seeds 24`, at 2802e2b1.

| seed | cause | fix |
|---|---|---|
| 771010 | A program was refused an arrival in its working directory, which had itself been moved. The refusal told its job only of the moves that it had seen. So a new command, which came by the new path, was refused again. | A refusal tells of every move of that file up to its own version. |
| 771001, 771004, 771015 | The test's mistake. It removed a file through the SDK about 5 s after it had killed a mount that was writing that. A writer counts as alive until its lease lapses. | For such a file alone, the test waits until the removal is let through. |

**Test.** `mount.TestANewCommandRemovesWhatWasRefusedInAMovedDirectory`, and those seeds.

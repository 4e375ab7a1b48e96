# The second guard let four deletes through

**Found by** an [independent test](../testing-the-guard-on-deletes.md) of [the guard that fails closed](../a-guard-that-fails-closed.md). The first guard had held against the first three.

| how it showed | cause | fix |
|---|---|---|
| `find run -type f -exec rm {} \;` took all but the first file of a directory that had arrived, and exited 0. | A refusal told the job of the whole directory, and each `rm` was a new attempt. | It tells of the directory only a command that lists that itself. |
| `for d in run/*; do sudo rm -r $d; done` took every arrival. So did `setsid`, and a container for each `rm`. | The lister and the remover were two jobs. | A removal is also part of the sweeps of the jobs in its line of parents. That only adds refusals. |
| rclone was refused in one subdirectory, began again, and took what had come behind it in another. | Its second pass passed for a queue's consumer. | A process whose refusal stands is no consumer. |
| An S3 client asked whether `KEY/` is a folder, and deleted `KEY` unlisted. | Any listing of that prefix counted as a look into the entry. | It counts only for a directory. |

**Test.** `sweep.TestStories`, `mount.TestADeleteThatIsUnderWayLeavesWhatIsMovedIn` and `s3api.TestADeleteTakesNoArrivalThatItDoesNotKnowOf`.

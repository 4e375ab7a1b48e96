# One past each bound

A full table, a spent budget or a search that was cut short must give the cautious answer. This table has the bounds that can change an answer.
Those that only size a cache, a buffer or a pause are left out.

## Reads, writes and saves

| bound | what happened past it | what happens now | test |
|---|---|---|---|
| `write.maxSaveEdits`, 24,000 | A removed file lost other writers' bytes, and was whole. | The save leaves out what the trash has. If its new edits alone are too many, its item is unfinished. | `TestRanksShareARemovedFileHoweverManyRangesTheyWrite` |
| `write.maxSpans`, 16,000 | The handle saved by itself, so part of a failed Python block was whole. | Python's file is unfinished until `close`. | `TestChangesThatBelongTogetherNeverPassForWholeInPart` |
| `write.maxDetachedSpans`, 524,288 | A write of one more range gave `ENOSPC`. | The same. | `TestAFileWithNoNameHasABoundedNumberOfRanges` |
| the write budget, 256 MiB | Each file took a descriptor, and first pages were not counted. | All pages are counted, and the rest share one file. | `TestThePagesOfManyFilesTakeBoundedMemoryAndOneDescriptor` |
| the descriptors of a mount | Kept saves could take the last, so that nothing could be saved. | A quarter are left, and the saves of open files wait to be kept. | `TestTheKeptSavesOfOpenFilesLeaveDescriptorsForConnections` |
| `api.MaxWriters`, 4,096 | A queued first try was refused as expired. | It is sent again. A repeat is still refused. | `TestAFirstTryThatABusyFileMayHaveForgottenIsSentUntilItIsApplied` |
| `server.maxItemsSearched`, 100,000 | A writer's item lacked others' bytes, and was whole. | It is unfinished. | `TestASaveWhoseHomeLiesBeyondTheSearchIsUnfinished` |
| `server.maxReturns`, 64 | The same. | The same error as above. | none of its own |
| the history, and `replica.maxOpenSearched`, 131,072 | A kept save of a moved file went to the trash in silence. | It stays kept. | `TestALateSaveWhoseFileCannotBeFollowedStaysKept`, for the history |
| `--token-leases`, 250,000 | Pins stopped all writes, and a refused pin was never taken. | Pins are counted apart, and asked for again. A read whose version expires meanwhile fails. | `TestLeasesAreBoundedListedAndDropped`, `TestAPinThatWasRefusedIsAskedForAgain` |
| `client.maxMoves`, 32 | `log` stopped in silence. | The bound is gone. | `TestALogFollowsAFileThroughAnyNumberOfMoves` |
| `conn.maxUnstored`, 16,384 | The oldest write was forgotten, so a wait for the bucket succeeded though a recovery had undone that. | Any recovery among the forgotten writes fails the wait. | `TestARecoveryAmongForgottenWritesCountsAgainstThem` |
| `read.MaxExpiries`, 3 | The read fails as expired. | The same. | by reading |
| `client.maxReadFile`, 4 GiB | `ReadFile` is refused. | The same. | by reading |
| `client.maxUnsureMarks`, 4,096 | The oldest mark stays as a dead writer, so its file is unfinished. | The same. | by reading |
| `client.maxSearch`, 250,000 | The delete is refused, and names the directory in place of the arrival. | The same. | by reading |

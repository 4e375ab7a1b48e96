# A file stayed unfinished after its last close

**How it showed.** Either the store stalled for longer than `--timeout` as the file was marked, or its writer won over a replacement from a version that a third writer had marked. Every close succeeded, and readers refused the file for good.

**Cause.** A mark of unknown outcome was abandoned, and the next had a new number, so the file counted one writer twice. A winner was copied from a version with that version's count of writers.

**Fix.** A file keeps one mark from its open to its close, and the committer counts a mark once however often it is set. A winner's save resumes.
A writer whose lease ended now takes only its own place among the dead: before, it finished for all of them.

**Test.** `TestAMarkThatTimedOutIsFinishedByTheClose`, `TestAWinnerDoesNotInheritTheMarksOfItsBase`, `TestAWriterWhoseLeaseEndedDoesNotFinishForOneWhoDied`, `TestARewriteOnTheWritersOwnMountEndsUpWhole` and `TestAWriterCountsOnce`.

**Cost.** `api.Mark` has the new fields `again` and `count`.

**What failed.** At first a close finished its claim wherever that was. The outside check then found an empty file that passed for whole: a mark of unknown outcome
had made it, and a move had taken it away. Such a claim is now brought to the saved file first: `TestACloseDoesNotFinishWhatATimedOutMarkLeftElsewhere`.

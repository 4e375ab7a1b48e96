# A repeated finish could finish for a dead writer too

**How it showed.** A file had a dead writer, and a live one with no claim: its lease had ended, or there was no room for one. The live one's finish was applied,
but its answer was lost, and it finished again. The file then passed for whole. So it did if a mark that took the writer's place among the dead was repeated,
or if a first mark never arrived and the lease then ended.

**Cause.** An entry only counts the writers that have no claim, so each finish takes one away, whoever it was. After an unknown outcome, a mark assumed that it was counted.

**Fix.** The client goes on asking what became of such a write, and the mark makes no further change until it knows (`client/inquiry.go`).
If a file is kept before then, its record names the write, and `Resave` asks.

**Tests.** `TestAFinishThatIsRepeatedDoesNotFinishForADeadWriter` and the random stories of `TestAFileCountsItsWriterOnceUnderFaults`, in `client/clustertest`.

**Cost.** One more write after such an outcome, for which the client's next saves wait. If an outage lasts so long that the outcome is forgotten,
the history is asked. The event of the writer's own finish is like that of another's, or of a `chmod`, but its commit still has the outcome. So a watch can name a write,
and is told which commit applied it (`WatchRequest.sought`): `TestAFinishThatWasLostAndForgottenFinishesAFileThatHasChanged` and `TestAForgottenFinishIsFoundInTheHistory`.
That it is not found proves nothing if the write named only its claim and the file has moved: `TestAForgottenFinishThatFollowedAMoveFinishesForNoOther`. A mount's saves always name the path.

**What remains.** If the history has gone too, nothing records the outcome. Then, or if the token may not read the file, the writer takes nobody's place, and a whole file may stay unfinished until `coppice finish`.
`TestAFinishThatWasLostFinishesAFileWhoseHistoryHasGoneToo` shows that, and is expected to fail.

**What failed.** At first the client asked until it had an answer, and so one whose token had expired waited for ever: `TestAMarkInDoubtHoldsUpNobodyWhoseTokenIsDenied`.
And a write's `since` could be older than the client's own last write, which then looked like a later change: `TestAFinishWhoseOutcomeIsForgottenFinishesForNoOther`.

**What lost.** [The writers' ids in the entry](../last-close.md#one-rule) would need no asking, but a new format and a bound on their number. That was only argued.

# A write that was answered as forgotten was applied by the next committer

**How it showed.** Harsh seed 10503410 of the simulation failed about once in a thousand runs: "it saved 12813 bytes, not 10401". An append was in the file twice.

**Cause.** A save with appends was held up in a server that was cut off. The client asked for its outcome, and was told that this was forgotten.
The file was untouched, so it sent the appends again, trusting that the first save could never be applied. But a floor of the reply cache is only
in its committer's memory until a checkpoint has it, and depends on the order in which segments were loaded. The next committer had a lower floor, and applied both saves.

**Fix.** The commit that a stale answer waits for anyway now has a floor note among its outcomes. Whoever replays it raises the token's floor above the write's `since`.

**Tried first.** The answer was recorded as the write's own outcome. In a small cache those outcomes pushed others out, the floor overtook the writes in the queue,
and all stayed stale for ever (harsh seed 21000107). A note takes no room in the cache.

**Tests.** `TestAWriteThatWasCalledForgottenIsAppliedByNoLaterCommitter` and `TestStaleWritesPushOutNoOutcome`, in `engine/commit`.
`TestAWriteThatWasAnsweredIsNeverNewAgain`, in `engine/commitlog`, tries random takeovers.

**Cost.** About 25 bytes of log for each stale write. The encoding is unchanged. An older server takes a note for an outcome of a client whose id is zeros, and so still has the bug.

# A write that was answered as forgotten was applied by the next committer

**How it showed.** Harsh seed 10503410 of the simulation failed about once in a thousand runs: "it saved 12813 bytes, not 10401". An append was in the file twice.

**Cause.** A save with appends was held up in a server that was cut off. The client asked for its outcome, and was told that this was forgotten.
The file was untouched, so it sent the appends again, trusting that the first save could never be applied. But a floor of the reply cache is only
in its committer's memory until a checkpoint has it, and depends on the order in which segments were loaded. The next committer had a lower floor, and applied both saves.

**Fix.** The commit that a stale answer waits for anyway now records it, as a refusal with the code `UNKNOWN`. A committer that recalls such a
record answers "stale" again, with no version. One that has forgotten the record has a floor above the write's `since`.

**Test.** `TestAWriteThatWasCalledForgottenIsAppliedByNoLaterCommitter`, in `engine/commit`.

**Cost.** Each stale write takes an outcome in the log and in the reply cache. The encoding is unchanged, but an older server would pass the record on as a
plain refusal, so servers are upgraded together.

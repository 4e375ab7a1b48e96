# A mark finished a file whose saves had been undone

**Found by** an independent test of the operator's tools.

**How it showed.** `recover` undid a `Writer`'s last `Sync`. `Mark.Finish` then succeeded, and the part passed for whole.

**Cause.** A mark is a writer of its own, which has made no edits, so its finish named no version that could have been undone.

**Fix.** The finish checks [the client's unstored writes](await-stored-of-seen-passes-over-a-lost-write.md) since the mark was set. The last goes with it as a guard, since the finish itself may wait through the recovery.

**Test.** `client.TestAMarkIsNotFinishedAfterAWriteUnderItWasUndone`.

**Cost.** The loss of a write to any file stops the finish, and that of another client's write does not. Under `replicated` a finish is applied by itself.

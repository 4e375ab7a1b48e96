# A writer that ended within its first look counted as killed

**Found by** a reading, after `TestAKillInAPipelinePublishesNoPartAsWhole` had failed on an overloaded machine. That failure was not repeated, so this is only its likely cause.

**How it showed.** A pipeline exited 0, and its complete output was unfinished, with the warning that a killed process may have had it open.

**Cause.** The supervisor first saw the writer's files just as it ended, and got no pidfd. It then goes by whether the machine's count of OOM kills has changed. But such a writer had no earlier count, which read as a change.

**Fix.** A new writer starts with the count of the last look.

**Test.** `workspace.TestAWriterThatEndsWithinItsFirstLookIsNotTakenForKilled`.

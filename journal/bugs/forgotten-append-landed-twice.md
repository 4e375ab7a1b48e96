# An append whose outcome was forgotten before its swing landed twice

**How it showed.** A save ended in doubt while its commit waited for the swing, and the reply cache dropped its outcome. The next `Sync` appended the bytes again, and reported success.

**Cause.** The committer answered "forgotten" at once, from a state that was not published. The client then saw an unchanged file, and concluded that the save had not happened.

**Fix.** That answer waits until its batch is published, as any refusal does.

**Test.** `clustertest.TestAnAppendWhoseOutcomeIsForgottenBeforeItsSwingLandsOnce`.

**Cost.** Such an answer takes a commit.

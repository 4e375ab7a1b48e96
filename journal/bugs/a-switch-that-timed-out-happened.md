# `gc --pause` and `gc --resume` said that they had not happened, and then did

**How it showed.** With a stalled store `coppice gc --resume` exited with 7, and collection came on once the store was back.

**Cause.** The command passed a timeout on as a refusal.

**Fix.** It reports an unknown outcome, with exit code 8.

**Test.** `cli.TestASwitchThatTimesOutHasAnUnknownOutcome`.

**Cost.** Nothing.

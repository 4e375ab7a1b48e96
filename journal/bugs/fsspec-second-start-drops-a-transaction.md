# A second `start_transaction` dropped the first one's changes

**Found by** reading fsspec's base class.

**How it showed.** `end_transaction` succeeded without the changes from before a second `start_transaction`. It also succeeded when it was called again after a failed commit.

**Cause.** The base class makes a new transaction in both cases.

**Fix.** Both calls are refused.

**Test.** `test_what_would_commit_too_early_is_refused`, `test_the_commit_decides_a_create`.

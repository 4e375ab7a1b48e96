# Two jobs with write-only tokens mixed their bytes

**How it showed.** Two writers truncated the same empty file, and wrote `aaaa` and `bb` at its start. The file ended as `bbaa`, and passed for whole.

**Cause.** The committer tells two jobs from the ranks of one by asking whether the edits were made to an empty file. It asks the fingerprint, and a token
that may not read gets none.

**Fix.** Every writer gets the fingerprint of an empty file, since that tells no more than the size, which it is told anyway. All empty files now have the same one,
an imported one too. A flag in the save would have done as well, but kept saves and repeats already carry the fingerprint.

**Test.** `access.TestWritersWhoMayNotReadTruncateAnEmptyFile`.

# A copied range mixed versions, or was refused after it had overwritten

**How it showed.** `CopyRange` of a fragmented range gave bytes that the source never had. A range one byte too long overwrote the destination and then failed as invalid.

**Cause.** Each step read the newest version, and any `ErrInvalid` halved the step.

**Fix.** It looks the source up first, checks the range, and holds that version for all steps. A failure after the first step is `ErrUnknown`. An unfinished source needs `WithUnfinished`.

**Test.** `client/clustertest/copy_range_steps_test.go`.

**Cost.** One lookup for each call, so for each `copy_file_range` on a mount.

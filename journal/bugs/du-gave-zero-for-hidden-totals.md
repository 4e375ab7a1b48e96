# `du` gave 0 for a directory that the token may not read

**How it showed.** With a project's token, `du /projects` printed 0 files and exited with code 0. `quota get` said that a directory with a quota had none. So did both for a directory that the token may only write.

**Cause.** A directory on the way to a token's paths can be looked up, with its totals left out. Both commands were such a lookup.

**Fix.** When the totals are 0, the SDK's `Usage` also lists one entry, which is denied there. Both commands use it. `stat` still shows 0.

**Test.** `cli.TestScripts/hidden_totals` and `access.TestUsageIsDeniedWhereTheTotalsAreHidden`.

**Cost.** One more request for an empty file or directory.

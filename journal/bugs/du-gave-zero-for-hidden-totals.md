# `du` gave 0 for a directory that the token may not read

**How it showed.** With a project's token, `du /projects` printed 0 files and exited with code 0. `quota get` said that a directory with a quota had none. So did both for a directory that the token may only write.

**Cause.** A directory on the way to a token's paths can be looked up, with its totals left out. Both commands were such a lookup.

**Fix.** When the bytes are 0, they also list one entry, which is denied there. `stat` and the SDK's `Usage` still show 0.

**Test.** `cli.TestScripts/hidden_totals`.

**Cost.** One more request for what has no bytes.

# `--json` gave the wrong name for a path that is not UTF-8

**How it showed.** `watch --json` showed a move from `b\xff` to `b\xfe` as one from a name to itself, which no file had. So did `trash list` for its items, and `stat` for a symlink's target.

**Cause.** JSON's strings cannot hold such bytes, and only an entry's path had a second field for them.

**Fix.** Each such string of a result, or list such as a token's grants, has a field `NAME_base64` beside it. The values of attributes, and the text of an error, have none.

**Test.** `cli.TestScripts/json_names` and `json_grants`.

**Cost.** None.

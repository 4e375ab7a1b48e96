# `gc --dry-run --history` really shortened the history

**How it showed.** `coppice gc --dry-run --history 23h` set the tree's history to 23 hours, and exited with 0. With a short time, the next collection would have deleted old versions for good.
`gc --pause --history` passed over the history.

**Cause.** The command has two checks for flags that cannot be given together, and each new check replaced the one before.

**Fix.** All of a command's checks are made.

**Test.** `cli/testdata/gc.txt`.

**Cost.** None.

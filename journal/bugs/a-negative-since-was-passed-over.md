# `trash restore --since -2h` ran as if it had no `--since`

**How it showed.** Written as for `journalctl`, it exited with 0 and brought back only the last removal. `trash list` listed everything.

**Cause.** A time of zero or less was taken for none.

**Fix.** It is a mistake of usage.

**Test.** `cli/testdata/trash.txt`.

**Cost.** None.

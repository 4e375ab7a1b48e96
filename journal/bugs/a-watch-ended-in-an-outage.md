# `watch` ended in an outage of over 30 s

**How it showed.** All servers were killed for 40 s. `coppice watch`, whose help says that it runs until it is interrupted, exited with code 7. A script that started it again would have missed the changes between.

**Cause.** It had the timeout that every command has for one answer.

**Fix.** Once it has begun, it says that it is waiting, and opens its feed again after the last version that it was told of. A denial or an expired version still ends it.

**Test.** `cli.TestAWatchOutlastsAnOutageOnceItHasBegun`.

**Cost.** None.

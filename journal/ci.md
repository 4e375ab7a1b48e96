# What CI runs side by side

**The problem.** Under the race detector, a package that uses `testing/synctest` must run on one thread (`.ci/run` says why). Four such packages also had tests
on real sockets and the real clock: `client`, `register`, `objstore` and `fakestore`. Whole clusters then shared one thread, ten times slowed, against real timeouts.

**What was chosen.** Those tests moved to packages of their own (a9ec51a), and `internal/layers_test.go` fails if a package imports both `synctest` and one of
our test packages that start real servers. Choosing tests by name in `.ci/run` was the other option (only argued): the list would have gone stale with the next test.

`.ci/run` keeps every check, in a new order:

- Downloads, lint and all compiling come first, side by side. A lint error shows before any test, the compiler no longer competes with running tests,
  and a download is tried three times. No test is ever repeated.
- The race detector's one-thread packages, the models and the simulated schedules run side by side, since none of them goes by the real clock.
- Everything on the real clock runs alone, as before. Running the mount, S3 and console suites at once would save more, but each waits on real timeouts.

The saving has not been measured, since no idle machine was at hand. The script was tried with stand-ins for its commands, failing six of them in turn.

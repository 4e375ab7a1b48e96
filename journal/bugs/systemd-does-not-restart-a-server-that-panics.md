# systemd does not restart a server that panics

**How it showed.** A server that crashed stayed down until an operator came.

**Cause.** The unit takes exit code 2 for a wrong setting. That is also the code with which Go ends a program that panics.

**Fix.** The unit sets `GOTRACEBACK=crash`, so a crash ends by SIGABRT. It also sets `LimitCORE=0`, since a core would hold the keys.

**Test.** `TestTheUnitRestartsAServerThatPanics` in `internal/systemd_test.go`. It reads the unit, and does not run systemd.

**Cost.** A crash logs the stacks of all goroutines.

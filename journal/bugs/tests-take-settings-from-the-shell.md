# Four tests failed in a shell that was set up for TLS

**How it showed.** With `COPPICE_CA` set, the tests of `recover`, `discard` and `backup` failed.

**Cause.** Their commands inherited the environment.

**Fix.** The package's `TestMain` clears every `COPPICE_` variable.

**Test.** `cli.TestTheTestsTakeNoSettingsFromTheShell`.

**Cost.** Nothing that we know of.

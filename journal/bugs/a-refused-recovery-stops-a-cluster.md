# A recovery that was refused had stopped a healthy cluster

**How it showed.** The blank members had one store, and `--store` named another by mistake. The command exited with 2, after it had left the stop marker there.

**Cause.** The members' store was compared only at the very end.

**Fix.** `recover` and `restore` ask the members before they change anything.

**Test.** `cli.TestARecoveryForTheWrongStoreStopsNobody`.

**Cost.** Nothing.

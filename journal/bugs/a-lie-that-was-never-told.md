# A test of the benchmark's checker failed when its lie was never told

**How it showed.** `workload.TestLiesAreCaught/a_delete_ignores_its_guard/lab` failed in about one run of 100.

**Cause.** Ignoring a guard is a lie only if a write has come between the look and the delete. In those runs none had.

**Fix.** The liar notes whether it has overruled a refusal. Trials are repeated only until it has, and that very trial must catch it. Each trial is as
long as before.

**Test.** The test itself, repeated.

**Cost.** Nothing that we know of.

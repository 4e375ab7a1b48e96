# `status` says that all is well while the store hangs

**How it showed.** With the store stopped and nobody writing, `status` said "All is well" for over a minute, and `--wait` succeeded.

**Cause.** Failures were counted by the meter, through which an idle server makes no request. Its own checks timed out, and were dropped.

**Fix.** A server reports for how long its checks have failed, if the store has answered nothing else either. `status --wait` waits for that to end.
`TestJudge` had expected such a cluster to count as whole.

**Test.** `TestTheStatusTellsOfAStoreThatHangsWhileNobodyWrites`.

**Cost.** Nothing.

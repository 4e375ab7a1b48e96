# A second restore deleted the commits of a live tree

**Found by** an independent attempt to break the mends of upkeep.

**How it showed.** A `backup restore` was paused, and run again after a newer backup. The first went on and started the cluster. The second then deleted two of that tree's commits and its marker, and `fsck` found damage.

**Cause.** A restore judged at its start that the earlier run was dead, and deleted that run's commits at its end, perhaps hours later. Neither looked for the other again.

**Fix.** Each now looks before it ends. One that finds a new marker has been taken over, and fails. One that is about to delete first waits for the store, and fails if the log has anything new; it then removes its own marker.
That costs a take-over one more `--settle`. It rests on time, as `recover` does: a run that is paused between its last look and giving the servers its root was still taken for dead, until [a second mend](a-paused-restore-was-taken-for-dead.md).

**Test.** `TestARestoreNeverHarmsOneThatWasOnlySlow`.

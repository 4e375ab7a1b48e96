# `ack --wait` succeeded for a write that a recovery had lost

**Found by** an independent test of the operator's tools.

**How it showed.** The command waited through the loss of all disks and a `recover`, and exited 0.

**Cause.** Each repeat asked for "the newest version", which after the recovery was another.

**Fix.** `AwaitStored` finds the number once, and then waits for that. The recovered tree refuses it as undone.

**Left.** If no server answers between the write and the recovery, the wait begins in the recovered tree. Only a version's number, as `Client.Seen` gives it, covers that.

**Test.** `TestAWaitForTheNewestVersionNamesItsNumber`.

# A mount went on showing bytes that a recovery had undone

**Found by** an independent test of recovery.

**How it showed.** A file was open on a mount when `recover` undid its last overwrite. Another client wrote it again. On that mount a fresh `cat`, and a read under a lock, still gave the undone bytes.

**Cause.** A mount knows a file's bytes by their id, generation and size. A recovery skips version numbers, but gives generations out again.

**Fix.** Each lookup's answer names the versions that were undone. Before the mount uses it, every node whose bytes are from those versions gets a generation that is older than any (`mount/undone.go`).
To add the era to all generations would be simpler, but would stop every `tail -f` at a recovery.

**Cost.** After a recovery, each lookup's answer is some 14 bytes longer for each of the last eight.

**Test.** `mount.TestNothingOnAMountGoesOnFromBytesThatARecoveryHasUndone`.

# A reader got the start of an undone file and the end of its successor

**Found by** an independent test of recovery.

**How it showed.** A program read a file through one descriptor. In between, `recover` undid that file, and the job was run again. The reader went on in the new bytes, with no error.

**Cause.** The new file had the undone one's generation and was longer, so the mount took it for an append.

**Fix.** As for [undone bytes that were still shown](mount-keeps-undone-bytes-after-recover.md). The reader keeps what it has, or gets `ESTALE`.

**Cost.** None beyond that.

**Test.** `mount.TestNothingOnAMountGoesOnFromBytesThatARecoveryHasUndone`.

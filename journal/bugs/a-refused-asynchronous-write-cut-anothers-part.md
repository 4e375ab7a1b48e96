# A refused asynchronous write cut off another machine's part

**Found by** an independent test of 2802e2b1, from public reports on other file systems.

**How it showed.** One mount wrote 100,000 bytes and closed. Another, which had the file open, made one write by libaio that a quota refused. The file went back to its former size, and counted as whole.

**Cause.** Linux undoes a failed asynchronous write beyond the end by a truncation to its own idea of the size. That request is just like a program's `ftruncate`.

**Mend.** A handle remembers a failed write, whatever the error. Its next truncation is carried out only if `/proc` shows an `ftruncate`. Otherwise nothing changes, and the request fails unless the file shows that size already. Linux ignores the failure.

**Cost.** If the mount may not trace a program, that one's first `ftruncate` right after a failed write can fail with the write's error.

**Test.** `mount.TestARefusedAsynchronousWriteCutsNothingOff`.

# Linux's one retry of an open was spent twice

**Found by** an independent test of 2802e2b1, of the mount.

**How it showed.** During a take-over, `open` gave `ESTALE` for a file that another client had moved. Racing creates met it too, once in 816 calls.

**Cause.** The mount gives `ESTALE` to have Linux walk a path again, which it does only once. The snapshot left out which threads had been told so, and a create that met a rival did not note it at all.

**Mend.** Both are noted, and the next process gets them.

**Tests.** `mount.TestATakeOverDoesNotRefuseAnOpenTwice` and `mount.TestAnOpenIsLedToTheNodeThatIsBeingWrittenUnlessLinuxHasRetriedIt`.

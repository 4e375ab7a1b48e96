# A late PUT put back the object that a test had deleted

**Found by** a run of CI on a busy machine.

**How it showed.** `TestALostCopyOfACommitIsRepairedWithoutABackup` found nothing to repair. With twelve copies of the test on one core, it failed within a minute.

**Cause.** The server's own repair is a hedged PUT. The slower of the two is cancelled, but can still land, after the test has deleted the object again. The product is right: that PUT has the right bytes.

**Fix.** The test's store never abandons a PUT, and the test waits for those under way before it deletes. Its assertions are unchanged.

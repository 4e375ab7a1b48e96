# A quota vanished with its directory's last key

**Cause.** A directory that a key had implied was removed with its last key, whatever had been set on it since.

**Fix.** Pruning stops at a quota. Its guard is now on the highest directory that it removes, so a quota that is set meanwhile stops it too.

**Test.** `TestAQuotaOutlastsTheLastKeyBeneathIt`.

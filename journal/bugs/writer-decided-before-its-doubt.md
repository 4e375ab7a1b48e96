# A Writer decided what to do before it knew what its last save had done

**How it showed.** After an append that was applied and ended in `ErrUnknown`, `Sync` took up another's file, `SaveTo` elsewhere made an empty one, and an orphaned Writer dropped later bytes.

**Cause.** They chose their guard and options, or accepted bytes, before they resolved the doubt.

**Fix.** Each resolves it first. `Sync` then reports the earlier save. `SaveTo` another file is refused, unless it replaces that with the whole file, or its caller has followed the file there.

**Test.** `client/clustertest/after_doubt_test.go`.

**Cost.** None.

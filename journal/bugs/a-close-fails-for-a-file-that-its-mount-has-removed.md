# A `close` fails for a file that its own mount has removed

This is open.

**Found by** the random test of three mounts, with one of the 300 seeds from 920000 on, at 56571ef2. The other 299 passed. b04e1c39 fails that seed too, each time.

**How it shows.** One mount empties a file and writes at an offset. Another appends. The first removes the file and writes on, and its `close` gives `EIO`, where a local directory gives no error.

**Cause,** by the mount's log. The removed output has a hole where the appender's bytes were, and the rule that tells a rank of that does not ask who removed the file.

**Not tried.** The error is on the safe side, and to drop it could hide a rank's lost part.

**Test.** `twins.TestAFileThatTwoMountsWroteIsClosedWithoutAnErrorByTheOneThatRemovedIt`, marked as expected to fail.

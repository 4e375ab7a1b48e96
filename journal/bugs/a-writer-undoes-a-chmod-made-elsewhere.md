# A writer undoes a `chmod` or `chown` that was made elsewhere

**How it showed.** Random calls were made both on a local directory and on two mounts. A file was open for writing on one mount, and the other changed its mode from 644 to 600, and its owner.
The first mount saved, wrote again, and was asked to `stat` or open the file. After the close the file had its old mode and owner, everywhere. No call failed.
The save can be the one that comes every 2 s, so a job that writes a log, and an `ls -l` on its machine, are enough.

**Cause.** A save sends the mode and owner only if `unsaved` differs from `saved` (`changesFrom`). A save brings the node's `changed` past the other's `chmod`, but not its attributes.
The next lookup then finds the same content, and `node.confirm` replaces `saved` without moving `unsaved` over it, as `catchUp` does. The old mode now looks like this mount's own change.

The same comparison drops a change. If the mount last saw 600, another has made it 666, and a program with unsaved writes calls `fchmod` with 600, nothing differs, and the file stays 666.

**Fix.** None yet. Calling `attrs.over` in `confirm` mends the first. To mend both, a node would note which of its attributes a program has set since the last save, and send just those.

**Test.** `mount.TestAWriterDoesNotUndoAChangeOfModeThatWasMadeElsewhere` and `TestAWritersChangeOfModeIsSavedThoughItsMountSeesNoDifference` are expected to fail.

# A rewrite in doubt undoes a `chmod` that was made elsewhere

**How it showed.** The first `fsync` of a file that was opened with `O_TRUNC` timed out, but was applied. Another mount changed the mode from 644 to 600. The close succeeded, and left 644.

**Cause.** As in [a first save in doubt that is moved](a-save-in-doubt-is-not-followed-through-a-move.md), the node does not learn of the entry that the late save made. The close makes a new one, with the attributes that the node had.

**Fix.** The node comes to stand for that entry, and counts its `O_TRUNC` as saved. The next save is a patch, which sends only the attributes that programs have set.
While the `O_TRUNC` still counted, a write at an offset could also cut off all that the late save had stored, if the save that settled the doubt had failed.

**Beware.** To take the attributes of whatever has the name is not safe: if that is another's file, a private file would become as open as that.

**Test.** `mount.TestARewriteInDoubtDoesNotUndoAChangeOfModeThatWasMadeElsewhere` and `TestAWriteAtAnOffsetKeepsWhatARewriteInDoubtHadAppended`.

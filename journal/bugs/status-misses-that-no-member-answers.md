# `status` says that all is well when only a follower answers

**How it showed.** With all members silent, `status` said "All is well", and then that the servers have no tree.

**Cause.** With no members known, the examinations of the register and of the servers each left the finding to the other.

**Fix.** No members, and a server that has the tree, is a grave finding of its own.

**Test.** `TestAllIsNotWellWhenOnlyAFollowerAnswers`.

**Cost.** Nothing.

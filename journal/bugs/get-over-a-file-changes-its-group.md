# `get` over a local file gave it to another group

**Found by** an independent test of the command line.

**How it showed.** A file of mode 640 kept that mode, but got the caller's group and owner.

**Cause.** The copy is a new file that is renamed into place, and took over only limits of the mode.

**Fix.** It starts private, and gets the old file's group, ACL, mode and owner before its first byte. Rights that cannot be carried over are taken away. A new file or directory gets the tree's group if that has rights of its own, or lacks them.

**Test.** `TestACopyOutOfTheTreeGivesNoOtherGroupItsRights`, in `internal/frontend/mirror/clustertest`.

**Cost.** A few more system calls for each file.

# A task did not start beside its user's mount after `newgrp`

**Found by** an independent test of the fixes to tasks.

**How it showed.** A user had a mount, changed her group, and ran a task that did not use the mount. It failed with `statx MOUNT: permission denied`.

**Cause.** To carry over what is mounted inside a mount, `copyInside` asked each mount for its id. Without `allow_other`, FUSE refuses a caller of another group too.

**Fix.** It asks only if the table of mounts shows something inside.

**Test.** The scenario of this name.

**Cost.** None. If something is mounted inside such a mount, the task still fails.

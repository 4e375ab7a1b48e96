# A task beside a dead mount wrote around its commit

**Found by** an independent test of 2802e2b1, as a lab would use it.

**How it showed.** The node's mount was dead, or not there yet, when a task began. Once it was started, the task's writes by its paths went straight to the live tree.

**Cause.** `ENOTCONN` was taken for another tree's answer, so nothing covered that directory. A mount that is made later appears in the task's namespace, where mounts are shared.

**Fix.** A dead mount is sealed. The supervisor seals each later mount as it appears, and then shows the view there, or the mount itself if it is another tree's. A new mount reports that it is ready only once the running tasks of its tree have covered it, so that an automount lets no task in. To make the namespace private instead would break every other automount, and keep unmounted file systems busy.

**Test.** `workspace.TestNoLaterMountIsWrittenAroundTheCommit` and `TestLaterMountsShowTheViewOrAnotherTree`.

**Cost.** A mount reads each namespace's table of mounts as it starts, and waits up to 5 s for a stopped task. A command that does not wait for the mount can still get in during the moment before the seal.

# Kept work was published in a trial restore of its tree

**Found by** a reading of the code.

**How it showed.** With the servers of a restored backup, `coppice run --publish` exited 0 for work of the live tree that was older than the backup. It then deleted the work, which the live tree never got.

**Cause.** The work recorded only the id that a tree shares with its restores.

**Fix.** It records the tree's identity too. Another identity is a conflict, which `--force` overrides, as after a real disaster.

**Test.** The scenario `a-task-takes-a-restores-mount-for-its-own-tree`.

**Cost.** None. Work of an earlier release has no identity, and is published as before.

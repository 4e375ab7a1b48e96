# A task took a restore's mount for one of its own tree

**Found by** an independent test of the fixes to the SDK.

**How it showed.** A backup was restored and mounted. At that mount, a task of the live tree read the live tree's bytes.

**Cause.** Mounts were asked only for the id that a tree shares with its restores.

**Fix.** They are asked for the tree's identity too. What `sync` remembers now goes by that as well.

**Test.** The scenario of this name.

**Cost.** None. A mount of an earlier release does not tell, and is still taken for the task's own.

# A kept save went into a trial restore

**Found by** an independent attempt to break the tree's identity.

**How it showed.** A mount of a restored backup sent the live tree's kept save there, and deleted it from the spool.

**Cause.** Kept saves and notes of closes named their tree by the id that its restores share.

**Fix.** They name its identity. Only `coppice resave` sends a save to a restore.

**Test.** `TestAKeptSaveIsNotSentToARestoreOfItsTreeUnasked`.

**Cost.** After a real restore, saves that were kept before it are not sent by themselves. Those of an older release still go to any restore.

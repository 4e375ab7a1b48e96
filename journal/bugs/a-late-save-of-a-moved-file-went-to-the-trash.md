# A late save of a moved file went to the trash

**Found by** an independent test of 2802e2b1, on collection.

**How it showed.** A node with kept saves was off for longer than the history, and their run was moved. Its next mount logged that they had been made good. The files lacked them, and the trash had fragments.

**Cause.** A file that could not be followed gave the same `STALE` as one that had been removed.

**Fix.** A server refuses a late save whose file it can neither follow nor find in the trash. The save stays kept until a person gives the path. The price is that the same goes for a file that really was removed so long ago, if it had no writer's record.

**Test.** `TestALateSaveWhoseFileCannotBeFollowedStaysKept`.

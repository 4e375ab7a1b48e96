# A kept file could not be saved once outcomes were forgotten

**How it showed.** The cluster went down under the first save of a new file. Ten minutes later `resave` said "outcome unknown" for good, also for a new path.

**Cause.** Only a file that existed and had not changed could prove that the save had failed, and `Resave` insisted on a proof.

**Fix.** The history proves it too, if nothing was written at the path since. For that, a watch says when it has caught up. Without a proof, the whole file can be made at a new path, or replace one with `SaveTo`, or go to the trash; or the changes alone go into an empty file. Those cannot append twice.

**Test.** `client/clustertest/longoutage_test.go`.

**Cost.** One more frame in a watch that starts in the past.

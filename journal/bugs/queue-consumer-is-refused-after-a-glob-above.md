# A queue's consumer was refused every job after its first

**Found by** an independent test of the guard against [arrivals](../arrivals.md).

**How it showed.** A shell had once globbed the directory above its queue, and then got `EBUSY` for jobs that it had just listed. So did a Python program that had removed its own lock file. The guard against arrivals had brought this in.

**Cause.** Any removal beneath a listing counted as emptying it. Only a second listing by the same process began anew, and each `ls` is another process.

**Fix.** Only the removal of an entry that a listing showed empties it. A walk empties each subdirectory once, by whichever process. To let every second listing begin anew was rejected: `du $d; rm -r $d` in a loop would lose its guard.

**Test.** `mount.TestScriptsRemoveWhatArrivedBeforeTheyLooked`, and "a lock file of its own" in `TestProgramsRemoveTheArrivalsThatTheyMeanTo`.

**Cost.** A loop that deletes in each directory with two commands is guarded in the second only from its own listing.

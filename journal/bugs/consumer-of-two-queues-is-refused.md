# The consumer of two queues was refused

**Found by** an independent test of the guard against [arrivals](../arrivals.md).

**How it showed.** `for q in *; do rm $q/*; done` got `EBUSY` for a job in the second queue, in every round.

**Cause.** The removal of a job that was newer than the listing of the queues counted as the start of a delete of them all.

**Fix.** A sweep begins only with the removal of something that was there when its directory was listed.

**Test.** "two queues of new jobs" in `mount.TestProgramsRemoveTheArrivalsThatTheyMeanTo`.

**Cost.** A consumer that had a job waiting, and drops the next unread, still makes the calls of a delete, and is refused.

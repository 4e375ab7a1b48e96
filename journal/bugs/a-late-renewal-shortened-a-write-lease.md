# A late renewal cut a write lease from seven days to two minutes

**How it showed.** Ten writers each saved 200 kB, and wrote 9 MiB more while cut off for 4 s. Nine were left with a lease of two minutes, whose next renewal was due in 42 hours.
Once such a lease has ended, the chunks that have left the spool are lost, and every save of the file fails as expired.

**Cause.** A small save takes a brief lease. The first chunk that the spool did not retain renewed that same lease for seven days. But a renewal sets the term, and one for two minutes could still be on its way.

**Fix.** That chunk takes a lease of its own, which costs the same one commit. The brief one expires, and what it held is sent again if need be.
Having the committer refuse to shorten a lease would also do, but a term from a wrong clock could then never be corrected.

**Test.** `clustertest.TestAChunkThatHasLeftTheSpoolOutlastsALateRenewalOfABriefLease`.

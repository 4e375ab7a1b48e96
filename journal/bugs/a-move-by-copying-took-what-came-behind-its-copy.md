# A move by copying took what came behind its copy

**Found by** an independent test of 2802e2b1, of deletes and the clients.

**How it showed.** A program copied a run and removed it. A result that had been moved in behind the copy was in neither place.
It took s3fs, or a copy by several threads, or GNU `mv` of a run with a FIFO.

**Cause.** A copy began a delete only if the lister's own thread had opened as many files as there were. An endpoint counted no reads at all.

**Fix.** The opens of the whole job count, as do reads and copies through S3, and over half of the files are enough. That is still a guess: a copy of fewer is not seen as one.

**Test.** "a copy by another thread" and "a copy that passes one over" in `mount.TestProgramsRemoveTheArrivalsThatTheyMeanTo`; "a move by copying" in `s3api.TestADeleteTakesNoArrivalThatItDoesNotKnowOf`.

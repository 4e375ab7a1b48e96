# A marker excused a run that had been swapped in

**Found by** an independent attempt to break the mends of deletes. 2802e2b1 kept the swapped run.

**How it showed.** `for d in run/*; do touch $d/.deleting; rm -rf $d; done` took a whole directory that had been moved to `run/z` during the loop, and exited 0. `touch $d` did the same.

**Cause.** For [Snakemake's sake](snakemake-could-not-remove-a-temporary-output.md), a touch of a directory, or of any file in it, counted as a read of all that the directory had brought.

**Fix.** A touch speaks only for the file that is touched. The one exception is `.snakemake_timestamp`, since only the name tells Snakemake's calls from a script's.

**Test.** "a run that it has marked" and "a run that it has touched" in `mount.TestProgramsRemoveTheArrivalsThatTheyMeanTo`.

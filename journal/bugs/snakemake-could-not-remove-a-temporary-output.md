# Snakemake could not remove a temporary output

**Found by** a run of Snakemake 7.21 with its master on one mount and its jobs on another. 2802e2b1 has it.

**How it showed.** A rule with `shadow` and a `temp` output of over 100 kB stopped the workflow with `EBUSY`.

**Cause.** The job moves its output out of the shadow directory. The master removes that by name, and has read it only if it was small enough for a checksum.

**Fix.** The master sets the time of every output to now when its job ends. No delete does that, so it counts as a read. Any other time does not, since `rsync --delete` copies those.
For a directory it sets the time of `.snakemake_timestamp` in that, so that counts for the directory too ([at first any file did](a-marker-excused-a-swapped-run.md)). Without this, the third guard refused a `temp` directory, which 2802e2b1 did not.

**Test.** "an output that it has touched" and "a directory that it has stamped" in `mount.TestProgramsRemoveTheArrivalsThatTheyMeanTo`, and `.ci/deletes/plain-jobs`.

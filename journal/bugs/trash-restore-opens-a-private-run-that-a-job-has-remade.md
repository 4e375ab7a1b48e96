# A restore opened a private run that a job had made again

**Found by** an independent test of the connectors.

**How it showed.** After `rm -rf` of a run of mode 0700, a job's `mkdir -p` made it with 0755. `trash restore` put the private files in that, and exited 0.

**Cause.** What was in a directory went into whichever had taken its place.

**Fix.** An item stays in the trash, as if its place were taken, if one of its former directories shut out somebody whom the present ones let in. A `chmod`, or a new path, gets it back.

**Rejected.** To narrow the directory that is there. It may be another user's, whose job would then fail.

**Test.** `clustertest.TestARestoreFillsNoDirectoryThatIsMoreOpenThanItWas`.

**Cost.** One read for each directory that items go to.

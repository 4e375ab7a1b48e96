# Where the time goes through 4,000 mounts

## The question

One machine cannot run 4,000 real mounts, and ghosts that share 32 cores with their servers cannot say whether a request computes or waits.
On separate machines, with `--allow-other` and failing mounts: how far is an operation from the least time that the hardware allows, what does it wait for, and why are the slowest ones slow?
The same is asked again after this release's last changes, with the old and the new build in turn on the same machines. Only then is the rate raised until it fails, and the committer's power cut.

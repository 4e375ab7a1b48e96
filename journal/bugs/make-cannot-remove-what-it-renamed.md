# A script could not remove what it had renamed itself

**Found by** an independent test of the guard against [arrivals](../arrivals.md).

**How it showed.** A Makefile that cleared a directory, filled it with `rsync` and cleared it again got `EBUSY`, on one machine and with no race. The guard against arrivals had brought this in.

**Cause.** The second `rm` took over the walk of `make`, which lists its directory, but not what `make` knew of its children's moves.

**Fix.** A removal goes by what its ancestors know, up to the one whose listing began the walk. And one command that removes only files of a listing, as `rm *.log` does, begins no walk of its subdirectories.

**Test.** `mount.TestScriptsRemoveWhatArrivedBeforeTheyLooked`.

**Cost.** Such a removal reads its ancestors from `/proc`. A move by a background job of the same shell counts as the script's own, if it ends before the `rm` begins.

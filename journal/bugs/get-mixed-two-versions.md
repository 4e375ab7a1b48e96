# `get -r` could leave a mix of two versions

**How it showed.** A job finished its output and removed its scratch directory while `get -r` waited for that output. The command exited 0, and the copy had both, which no version did.

**Cause.** After waiting for an unfinished file, the copy starts again at a newer version. What the first try had written stayed.

**Fix.** Each try first lists the directory, and writes nothing if a file in it is unfinished.

**Test.** `TestACopyThatWaitsForAFinishIsStillOfOneVersion`, in `mirror/clustertest`.

**Cost.** Without `--unfinished`, `get -r` lists the directory twice, and its first file comes after one whole listing.

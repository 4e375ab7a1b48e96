# A local path was cleaned into another

**Found by** an independent test of the clients.

**How it showed.** `get /calls latest/../calls` replaced `./calls`, though `latest` was a symlink. Python's `upload("")` stored the working directory.

**Cause.** `filepath.Dir`, `filepath.Join` and `os.path.abspath` clean a path as text.

**Fix.** Local paths are split and joined without cleaning, and an empty one is refused.

**Test.** `TestDotsAfterALocalSymlinkLeadWhereLinuxTakesThem`, in `internal/frontend/mirror/clustertest`. Also `test_a_path_means_what_it_did_to_its_caller`, in `python/tests`.

**Cost.** None.

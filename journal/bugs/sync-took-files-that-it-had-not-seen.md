# `sync` replaced or deleted files that it had not seen

**Found by** an independent test of 2802e2b1, of deletes and clients.

**How it showed.** Three ways, each with exit 0.

- `sync --delete` put a stale copy over a result that had just been moved in, if nothing else was extra.
- With a source that took a minute to walk, it deleted a file that had been moved in a second before its start.
- `sync --get --delete` destroyed, for good, a local file that came into an extra directory after the comparison.

**Cause.** The look for arrivals came after the comparison, and only if something was extra. No put had a guard. A local directory was removed by a call that lists it afresh.

**Fix.** `sync --delete` looks for arrivals first and always, and compares with that very version. Every sync guards each replacement by the version that it compared with, and replaces nothing at a name that was free. Locally it removes the entries that it saw, if they are unchanged, and then the empty directories.

The price: a sync fails with exit 5 if another client puts other bytes at one of its names meanwhile, and `sync --delete` refuses for a minute after a move even if it would delete nothing.

**Test.** `TestASyncReplacesNoResultThatItHasNotSeen` and `TestAFetchDeletesNoLocalFileThatItHasNotSeen`.

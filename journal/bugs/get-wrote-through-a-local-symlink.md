# `get -r` wrote through a local symlink

**How it showed.** The tree's symlink `current -> 38` became a directory. A second `get -r` into the same place wrote `current/*` over `38/*`, and exited with 0.

**Cause.** `MkdirAll` follows a link, if it stays within the destination.

**Fix.** A symlink where a directory belongs is refused, as a file there is, and as a link that leads outside already was. The user may have made it, so it is not replaced.

**Test.** `cli/testdata/get_over_symlink.txt`.

**Cost.** One `lstat` for each directory. The link has to be removed by hand.

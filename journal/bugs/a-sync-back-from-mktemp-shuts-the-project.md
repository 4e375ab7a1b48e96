# A sync back from `mktemp -d` shut the project

**Found by** an independent test of 2802e2b1, as a lab would use it.

**How it showed.** A directory was fetched into one of `mktemp -d`, edited and synced back. Its mode in the tree went from 775 to 700, in silence.

**Cause.** Nothing told that top from one that had been made private.

**Fix.** A fetch into an empty directory notes on it which mode and group it stands for. That holds until its own mode changes. A sync that does take rights from an existing top says so.

**Test.** The scenario `an-edit-that-is-synced-back-keeps-its-owners`.

**Cost.** On a disk without extended attributes the top is still shut, with the warning.

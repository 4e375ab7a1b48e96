# `restore` and `rm -r` took a file that had just been moved to their path

**Found by** an independent check of the promises.

**How it showed.** With a file as their path, neither asked. Nor did fsspec's recursive `rm` of a pattern, which reviews each file.

**Cause.** `Review` passed anything but a directory.

**Fix.** It treats every entry alike.

**Test.** `clustertest.TestRemoveAllNamesWhatArrived`.

**Cost.** Within a minute of its move, `rm -r` of a file needs `--force` or `--seen`. A plain `rm` does not.

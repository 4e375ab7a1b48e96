# Kept work showed moved inputs as zeros

**Found by** an independent test of 2802e2b1, as a lab would use it.

**How it showed.** Root's task moved an input and failed. In `WORK/files` that had its right size and time, and only zeros.

**Cause.** Overlayfs records such a move by a sparse stub, and the message pointed at the raw layer.

**Fix.** While work is kept its stubs are in `WORK/.stubs`, and they go back before it is read. For a killed task, `--list` moves them. To fill them would download inputs of any size.

**Test.** `workspace.TestKeptWorkShowsNoInputAsZeros`.

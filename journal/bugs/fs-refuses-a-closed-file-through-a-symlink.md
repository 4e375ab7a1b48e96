# `View.FS` refused a closed file behind a symlink

**Found by** an independent test of the Go SDK.

**How it showed.** A file that had just been closed on a mount was refused as unfinished.

**Cause.** The lookup fixed its version at the symlink, so the mount was never asked.

**Fix.** `Open` waits for the finish at the path that it found, and looks the name up again.

**Test.** `TestAClosedFileIsWholeForAReadThroughASymlink`, in `internal/frontend/mount`.

**Cost.** The refusal of an unfinished file takes 2 s, as in `View.Open`.

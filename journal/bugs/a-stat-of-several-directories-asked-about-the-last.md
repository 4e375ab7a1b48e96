# A stat of several directories gave a version in which a closed file was unfinished

**How it showed.** A file in `/dir` was closed on a mount. The version of a stat of `/dir` and `/elsewhere` that began afterwards had it unfinished, in five runs of five (P38).

**Cause.** To spare the mounts, a stat asked only about its last path, and took every earlier directory to be on the way to that.

**Fix.** It leaves out only those that are above the last path. `coppice stat`, whose version is meant for `rm --seen`, also asks however many files are open.

**Test.** The case "stat" of `mount.TestAFileIsWholeForWhateverBeginsAfterItsLastClose`.

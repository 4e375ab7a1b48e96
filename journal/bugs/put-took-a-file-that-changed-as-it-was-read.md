# `put` of a local file that was cut while it was read made a whole file of the part

**How it showed.** The file was truncated during the upload, as when its job runs again. `put` exited with 0, and the tree had the first megabytes as a finished file.

**Cause.** The end of the file was taken for the end of its contents.

**Fix.** At its end, the file must have the size and the time that it had when it was opened. If not, nothing is put, and the command fails.

**Test.** `TestAFileThatIsCutWhileItIsReadIsNotPut`, in `mirror/clustertest`.

**Cost.** Two `fstat` calls a file. A log that is growing can now fail a `put -r`: copy it first, or give it to `put -`.
A change that leaves both size and time as they were is not seen.

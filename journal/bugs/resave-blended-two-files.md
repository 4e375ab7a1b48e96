# resave blended two files

**How it showed.** A job's save failed, the job ran again, and `resave` left a mix of both outputs. Kept appends went onto whatever had the name, or made a file of only the tail.

**Cause.** The record had a guard only for changes inside a file that was not empty and had not been renamed.

**Fix.** The record always says where the file was last seen, and what its changes lie over. They are patched only into that file, or one that the user names. A file that was written whole replaces any other, and at a new path the whole file is made. docs/operations.md has the table.

**Test.** `client/clustertest/resave_target_test.go`.

**Cost.** The record has a new format, and older ones are refused. Appends to a file that has since been restored or replaced need a `PATH`.

# `get` to `/dev/stdout` replaced the file that its output was sent to

**How it showed.** `coppice get /reads /dev/stdout >> log` exited with code 0, and `log` had lost all that it held. What the shell wrote afterwards went to a file with no name.

**Cause.** The name is a symlink to a regular file, so `get` made a new file and renamed it over that one.

**Fix.** A name that leads to one of the command's own descriptors, as `/dev/stderr` and `/dev/fd/3` do too, is written through that descriptor. One that leads through another process's, under `/proc`, is refused. A first fix knew only standard output.

**Test.** `cli.TestScripts/get_to_stdout`.

**Cost.** None.

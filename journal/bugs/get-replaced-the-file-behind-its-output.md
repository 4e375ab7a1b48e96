# `get` to `/dev/stdout` replaced the file that its output was sent to

**How it showed.** `coppice get /reads /dev/stdout >> log` exited with code 0, and `log` had lost all that it held. What the shell wrote afterwards went to a file with no name.

**Cause.** The name is a symlink to a regular file, so `get` made a new file and renamed it over that one.

**Fix.** A link that leads to the command's own standard output counts as `-`. The name of any other descriptor, such as `/dev/fd/3`, is still a symlink like any other: the file that it leads to is replaced.

**Test.** `cli.TestScripts/get_to_stdout`.

**Cost.** None.

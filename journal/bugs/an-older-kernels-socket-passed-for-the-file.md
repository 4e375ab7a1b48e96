# On an older kernel, any Unix socket passed for the open file

**How it showed.** By reading, and then with a stand-in for `/proc`. Before Linux 5.6, a program whose standard output is a socket, as under systemd, was taken to have
every file still open. Its close of an empty or a removed file would return with nothing saved. Before 5.14 the same held while any newer process was in `exec`.

**Cause.** A socket was told by `scm_fds` in `fdinfo`, and the file by `ino` there or its absence. Those kernels lack the fields.

**Fix.** What the kernel does not say leaves the close in doubt: it saves, and the release finishes the file.

**Test.** `TestWhatAnOlderKernelDoesNotShowIsNotTakenForTheFile`. Nothing has been run on such a kernel.

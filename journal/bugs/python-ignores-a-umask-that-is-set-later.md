# Python ignored a umask that was set later

**Found by** an independent test of the clients.

**How it showed.** After `os.umask(0o077)`, a client that existed already still made files that all could read, in the tree and on the local disk.

**Cause.** The bridge had the umask of the moment at which it was started.

**Fix.** Each call reads the umask, and tells the bridge if it has changed. An open file keeps that of its open.

**Test.** `test_a_file_has_the_umask_of_its_open`.

**Cost.** A read of `/proc/self/status` for each call.

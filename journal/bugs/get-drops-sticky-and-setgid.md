# A fetch dropped the sticky and setgid bits

**Found by** an independent test of the clients.

**How it showed.** `get -r` and `sync --get` made a directory of mode 1777 into 777, where anybody could replace another's file, and one of 2770 into 770.

**Cause.** A new local directory got only its source's permissions.

**Fix.** It gets the sticky bit too, and the setgid bit if it has its source's group, and the umask has shut nobody out of it.

**Test.** `internal/cli/testdata/sync.txt`.

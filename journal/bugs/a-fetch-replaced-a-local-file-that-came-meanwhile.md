# A fetch replaced a local file that came meanwhile

**Found by** an independent test of the clients, as a lead.

**How it showed.** A job wrote a local file after `sync --get` had compared that name. The fetched file took its place, and a local disk has no trash.

**Cause.** The copy was renamed into place without another look.

**Fix.** It looks just before the rename, and fails if the name has anything but what was seen. So does `get -r`. `sync --force` and `get --merge` do not. No system call makes the look and the rename one step, so some microseconds remain.

**Test.** `TestAFetchReplacesNoLocalFileThatItHasNotSeen`.

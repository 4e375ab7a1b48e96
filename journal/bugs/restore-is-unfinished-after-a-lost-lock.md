# A closed file stayed unfinished until a lost lock was given up

**Found by** an independent review of open files.

**How it showed.** A mount lost a lock on another file. A file whose bytes were all saved was closed, and stayed unfinished, in the tree or the trash.

**Cause.** The client refused every write after the loss, a finish too.

**Fix.** A finish that brings no new bytes is sent without the fence.

**Cost.** None.

**Test.** `mount.TestStoriesThatHaveBrokenAPromise`, and the scenario of this name.

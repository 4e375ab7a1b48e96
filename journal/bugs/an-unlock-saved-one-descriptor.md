# An unlock saved only what was written through the locked descriptor

**How it showed.** Two mounts locked a counter through one descriptor and wrote it through another. Six increments gave four.

**Cause.** A file that has changed elsewhere gets a second node at the next lookup. The unlock saved only the node of the lock, and the lock refreshed
only that.

**Fix.** A lock and an unlock find all nodes of the file that are open for writing, by where their files are now, and save and refresh those too.

**Test.** `mount.TestALockCoversWritesThroughAnotherDescriptor`.

**Cost.** While other files are open for writing on the mount, a lock makes two more reads and an unlock one.

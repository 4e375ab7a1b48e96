# Many files being written wedged a mount

**Found by** an independent test of 2802e2b1, on limits.

**How it showed.** A mount with 1,024 descriptors had 2,000 files being written. No file was ever saved again, and every close hung.

**Cause.** Each handle had a spool file of its own, which only an upload could free, and an upload needs a socket. The kept save of an open file holds a descriptor too.

**Fix.** All handles share one spool file, and a freed page is punched out of it. An open file's failed save waits in memory while three quarters of the descriptors are in use, as it does for a full disk.

**Test.** `TestThePagesOfManyFilesTakeBoundedMemoryAndOneDescriptor`, `TestTheKeptSavesOfOpenFilesLeaveDescriptorsForConnections`.

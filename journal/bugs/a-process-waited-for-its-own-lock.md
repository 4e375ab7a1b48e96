# A process conflicted with its own fcntl lock

**How it showed.** After a move or rewrite elsewhere, a second descriptor of a locked file got `EAGAIN`, and `F_SETLKW` never returned.

**Cause.** Owners were known by the inode number, which differs between the two nodes.

**Fix.** A process that has locks under other numbers is first checked against those, by where the files are now.

**Test.** `mount.TestAProcessIsOneOwnerThroughAllItsDescriptors`.

**Cost.** A process that holds an fcntl lock pays one read when it locks or closes another file.

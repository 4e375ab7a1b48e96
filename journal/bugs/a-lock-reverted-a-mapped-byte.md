# Taking a lock reverted the last byte of a changed mapping

**How it showed.** A program changed a mapping, took a lock through another descriptor, and called `msync`. The file's last byte was the old one.

**Cause.** To give the kernel the size, the mount stored the last byte into the page cache, over a dirty page.

**Fix.** It does so only if nobody has the file open for writing, or if the byte lies beyond the end that the node had shown. The owners of one node
now refresh it in turn, so that only the first after a change notifies the kernel, which is the race that the byte guards against.

**Test.** `mount.TestALockLeavesAChangedMappingAlone`.

**Cost.** Nothing that we know of.

**Rejected.** Writing the mapping back first leaves a gap in which it can be changed again.

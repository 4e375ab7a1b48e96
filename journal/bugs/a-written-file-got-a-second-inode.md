# A file that was being written got a second inode

**Found by** an independent test of 2802e2b1, of the mount.

**How it showed.** Two processes mapped one file, stored different bytes of a page, and called `msync`. One's bytes were lost. The file had just had a `chmod`, and been opened again at once.
A `copy_file_range` from a locked descriptor also ended before a line that had been appended by name.

**Cause.** Any look that found a change took the name from the node, even if the node then moved on to that change. The next lookup made a second node, with pages and a size of its own.
A write through one node only marked the other's size as old, and Linux sends no request before it ends a copy there.

**Mend.** A lookup returns the node that has a writer, if that shows the newest bytes under the same name. A writing open of any other node has Linux look the name up once more.
Where two nodes remain, as for an earlier reader, the kernel is told the other's size before a write is answered.

**Tests.** `mount.TestALookupGivesTheNodeThatIsBeingWritten` and `mount.TestACopyThroughOneNodeHasWhatWasAppendedThroughAnother`. The stories assert the first after each lookup.

# A job that had only emptied its file went along with a neighbour's lock

**Found by** the [long random stories](../every-short-story.md).

**How it showed.** A job opened its output with `O_TRUNC`, and another mount replaced the file. A second descriptor on the job's mount then took a lock, or appended.
The job's bytes went into the other's content, and the mix passed for whole.

**Cause.** A mount's descriptors share one open file, which a lock or an append takes on to the newest content. The job had no bytes to stay behind with.

**Fix.** Its descriptor is marked then. Before its first write it empties the file again, so its output takes the other's place, as its save would have. A read or a lock of its own ends the mark.
To fail the lock would break `exec 9>file; flock 9`, where every waiter has emptied the file. To fail the write would break `flock out job >out`.

**Regressions.** An independent test showed that the mark was too wide. It emptied a rotated log that its maker then cut (ftruncate-zeroes-a-rotated-log), and a file that its maker had locked and read through a second descriptor (a-locked-edit-empties-the-file-that-it-made).
An appender is now never marked, and any read by the same process counts. A process that has only made the file does not start over if it has another descriptor of it.

**Also.** A refused truncation now takes back what it noted of the descriptors on every route.

**Cost.** One commit at that write.

**Tests.** The emptiers of `mount.TestStoriesThatHaveBrokenAPromise` and `mount.TestWritersShareAFileUntilOneChangesAnothersBytes`.

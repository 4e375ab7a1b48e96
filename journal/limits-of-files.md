# What Linux keeps a mount from doing for a file

Each of these was checked against `fs/fuse/file.c`, as of Linux 5.4, and each marked test still fails on 7.3.

| limit | what the kernel does | mends |
|---|---|---|
| The flags of `pwritev2` | `fuse_send_write` sends the descriptor's flags, and adds only those of syncs. | [Mended](bugs/pwritev2s-flags-of-appends-were-ignored.md) where /proc shows the call. |
| A long append is cut. | `fuse_direct_io` sends up to `max_pages` at a time, which is 256 unless root raises a sysctl. No field says that more follows, and a bad page ends the loop with no request. | To wait for the rest cannot be right under `O_SYNC`: a write of exactly one request, or one that faults, would return unsaved. A larger `max_pages` only moves the bound. |
| Every close tells of a removal. | `fuse_flush` sends just the handle and the lock's owner. Only the release is the last, and its result is ignored. | The closer's descriptors in /proc would not show those of other processes, or in a socket. To tell only the first close would lose the error in a shell's `dup2`. |
| A lock fails beside a reader. | `fuse_file_read_iter` picks the cache or a direct read by a flag from the open, and the cache and the size are the inode's. | A version for each handle needs every reader to be direct from its open on, or to have an inode of its own. Either gives up the page cache for all reads, and a mapping or `sendfile` of a direct handle still uses the shared pages. |
| One file has two inodes. | An inode has one size and one cache. | After a change the first reader keeps its bytes, so one inode cannot serve both. After a move it could, but the kernel would then have two names for it, and takes a rename of one to the other for done without asking. Two mounts could both win a race to rename. A refusal with `ESTALE` first leads to the same two names. |

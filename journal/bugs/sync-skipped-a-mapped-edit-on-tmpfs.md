# `sync` skipped a mapped edit of a fetched file on tmpfs

**Found by** an independent test of the clients.

**How it showed.** A file was fetched into `/dev/shm`, edited through a mapping, and synced back. Nothing was copied, and the command exited with 0.

**Cause.** On tmpfs a store into a page that was first read moves no time. Uploads knew that, but a fetch remembered each file as equal. An overlay may lie on tmpfs, and squashfs and FAT have no change time, and those were trusted everywhere.

**Fix.** What a sync remembers is believed only on a file system that is known to keep change times: ext4, XFS, Btrfs, F2FS, ZFS, NFS, Ceph, Lustre and GPFS. Elsewhere each sync compares the bytes, and each upload reads its file twice.

**Test.** `TestASyncNoticesAMappedEditOfAFetchedFileInMemory`.

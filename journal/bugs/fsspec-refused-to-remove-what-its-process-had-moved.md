# fsspec refused to remove what its own process had moved

**Found by** an independent attempt to break the mends of the clients.

**How it showed.** A program listed a directory, moved a file onto a listed name through `coppice.Client`, and removed it. `fs.rm` failed with `EBUSY`, where 2802e2b1 had succeeded.

**Cause.** Only the moves of the same file system object counted as the remover's own.

**Fix.** Each client tells the file systems of its process that name the same servers where it has moved something. `rsync`, pyarrow's `delete_dir_contents` and a mapper's `clear` take no account of that, since they remove what they have only just listed.

**Test.** `test_a_removal_takes_what_its_process_has_moved`.

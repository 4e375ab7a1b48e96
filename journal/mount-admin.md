# What administrators need of the mount

The mount had no helper for fstab, no subtree or live read-only mode, and a `df` that knew only a quota on `/`. A project's token could not
list its way down. Without a quorum `cat` could not be killed until the timeout, and after `kill -9` a new mount failed until `umount`.
The options below were argued, not measured.

- **A subtree's root is an entry, not a path.** It follows a move, as a working directory does. A root that stood for whatever lies at a path
  would let a job write into a directory that had taken its place. The mount locates it every five seconds, so that an idle one misses no move.
- **The way down is listed by the mount, not by the servers.** The token's grants give the names, and it could already stat them.
  A filtered listing in the servers would have given S3, the console and a recursive `get` a partial answer where they now get a refusal.
- **Only fatal signals end a wait.** FUSE reports every signal, and a shell gets `SIGCHLD` and a Go program `SIGURG` all the time.
  `EINTR` from `stat` would break programs that work on a local disk. So the mount looks in `/proc` for a pending `SIGKILL`.
- **Changes are not interrupted.** The kernel would unlock the directory, and the abandoned change could commit after a later one.
- **A dead mount is cleared only if it is ours.** The table of mounts must say `fuse.coppice`, and `statfs` must give `ENOTCONN`. `stat` will not do, as the kernel may answer it from its cache.
- **The helper logs to a file.** A process that kept the standard error of `mount` would hold open the pipe of whoever ran it.

# Three things that Linux decides about a directory without asking

Each is a known issue with a marked test. For each we built the nearest mend as a throw-away patch of a few lines, and ran it on Linux 7.3. All three cost more than the bug does.

## A directory's times under `--allow-other`

`fuse_perm_getattr` and `fuse_update_get_attr`, in `fs/fuse/dir.c`, both end in `fuse_do_getattr`. For a directory that sets no flag, so a check of permissions and a `stat` send the same request.
The first is made for every directory of every path. Only a `statx` that wants the birth time differs.

| mend | result |
|---|---|
| Ask a server at each such request. | Measured: 1,000 calls of `stat` on a file at depth 12 made 13,000 reads, where leases leave one each. Every open and create would pay the same. That is `--no-leases`, which exists. |
| Have a change of times recall the lease. | Not built. Each create would wait for every mount that has passed through its directory, and for 4 s if one has died. |
| Read the caller's system call from `/proc`. | Not built. A `stat` checks the permissions of its parents too, so the mount would have to read the path from the caller's memory, and resolve its symlinks. |
| Check permissions in the mount. | Not built. A lookup carries neither the caller's other groups nor its capabilities. |

## A rename from a working directory that was moved

`renameat2` compares its two entries with what `lock_rename` has found in the kernel's own tree, and fails before it sends the rename. Nothing tells a mount which directories are working directories.
So a mend must change that tree beforehand, for any directory.

| mend | result |
|---|---|
| Give the former parent a new inode once a directory has left it. | Built: the rename succeeded. But a shell that stood in that parent then had a working directory of `parent (deleted)`, so one move out of `/runs` would break `getcwd` for all who stand there. |
| Look the new path up during the rename's own lookups. | It cannot work: `__d_unalias` only tries the mount's rename mutex, which that rename holds. |

[three-mounts.md](three-mounts.md#a-rename-from-a-working-directory-that-was-moved-elsewhere) has two more.

## The `flock` of a directory that was opened on both sides of a move

The mount never hears of a directory's `flock`, so two descriptors exclude each other only if they have one inode.

| mend | result |
|---|---|
| Keep the inode of every open directory, and not only of a locked one. | Built: the marked test passed. But beside one program that renamed a file to and fro, 43 of 50 listings of such a directory by its new path failed, where none did before. That is `__d_unalias` again. |
| Refuse to open the second inode while the first is open. | Not built. A shell that has entered the new path holds the second, and `ls` would fail there for as long as any program has the first open. |

So the rule stays: a directory keeps its inode from the moment that it is locked.
